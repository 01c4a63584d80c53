package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.UnaryOperator;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.RecordCodec;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Row;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.SimulatedPeer;

/** Inspects a running node, so that a scenario can assert that its situation has arisen. */
final class NodeState {
  private NodeState() {}

  /** Returns the phase of {@code node} in the root shard's configuration of {@code epoch}. */
  static RolePhase getPhase(SimulatedNode node, long epoch) {
    return getPhase(node, Shards.ROOT, epoch);
  }

  /** Returns the phase of {@code node} in one configuration; absent if the role is retired. */
  static RolePhase getPhase(SimulatedNode node, long shard, long epoch) {
    for (StatusReply.Role role : node.getStatus().getRolesList()) {
      Route route = role.getConfiguration().getRoute();
      if (route.getShard() == shard && route.getEpoch() == epoch) {
        return role.getPhase();
      }
    }
    return RolePhase.ROLE_ABSENT;
  }

  static long getCount(SimulatedPeer peer, String counter) {
    return peer.getCounters().getCounts().getOrDefault(counter, 0L);
  }

  static Record getStoredRecord(SimulatedNode node, String key) {
    return getStoredRecord(node, ByteString.copyFromUtf8(key));
  }

  static Record getStoredRecord(SimulatedNode node, ByteString key) {
    ByteString storageKey = RecordCodec.createStorageKey(key, KeyLayout.PARTITIONED);
    ByteString value = node.getStorage().getVisibleEntries().get(storageKey);
    return value == null
        ? Record.getDefaultInstance()
        : RecordCodec.decodeRecord(storageKey, value);
  }

  /**
   * Stops {@code node} as a release before 0.3.0 would, after it has committed {@code record} in
   * its resumed role of {@code epoch}.
   */
  static void stopAfterServing(SimulatedNode node, long epoch, Record record) {
    NodeStore store = new NodeStore(node.getStorage(), () -> 0);
    ByteString key = NodeStore.Table.ROLES.createKey(Shards.ROOT, epoch);
    RoleState state = store.getMessage(key, RoleState.parser());
    assertThat(state.getActivated() && !state.getRetired()).isTrue();
    store.putMessage(key, state.toBuilder().setServedAfterResumption(true).build());
    node.getStorage()
        .put(RecordCodec.createStorageKey(record.getKey()), RecordCodec.encodeValue(record));
    store.sync(() -> {});
    node.rollBackDisk(node.getStorage().captureSyncedImage());
  }

  /** Stops {@code node} with its registers as an earlier release stores them. */
  static void stopWithoutAcceptors(SimulatedNode node) {
    stopWithEditedAccepts(node, Register.Builder::clearAcceptors);
  }

  /** Stops {@code node} with registers that name every owner as an acceptor. */
  static void stopWithQuorumOfAcceptors(SimulatedNode node) {
    stopWithEditedAccepts(
        node,
        register ->
            register.setAcceptors(
                register.getAcceptors().toBuilder()
                    .setOwnerBits((1 << register.getAcceptors().getOwnerCount()) - 1)));
  }

  private static void stopWithEditedAccepts(
      SimulatedNode node, UnaryOperator<Register.Builder> editor) {
    NodeStore store = new NodeStore(node.getStorage(), () -> 0);
    for (Row row : store.loadTable(NodeStore.Table.REGISTERS, Row.parser())) {
      Register register = row.getRegisters(0);
      if (register.hasAcceptors()) {
        store.putMessage(
            NodeStore.Table.REGISTERS.createKey(register.getAttemptId(), row.getRecord().getKey()),
            row.toBuilder().setRegisters(0, editor.apply(register.toBuilder())).build());
      }
    }
    store.sync(() -> {});
    node.rollBackDisk(node.getStorage().captureSyncedImage());
  }

  /** Returns how many locks {@code node} has on {@code key}, in any role and phase. */
  static long countStoredLocks(SimulatedNode node, String key) {
    return listStoredRows(node, NodeStore.Table.LOCKS, ByteString.copyFromUtf8(key)).size();
  }

  /** Returns one row for each lock or register that {@code node} has on {@code key}. */
  static List<Row> listStoredRows(SimulatedNode node, NodeStore.Table table, ByteString key) {
    return node
        .getStorage()
        .getVisibleEntries()
        .subMap(table.createKey(0, ByteString.EMPTY), table.createKey(-1, -1))
        .values()
        .stream()
        .map(value -> NodeStore.parseValue(Row.parser(), value))
        .filter(row -> row.getRecord().getKey().equals(key))
        .toList();
  }

  /** Returns whether {@code register} has accepted COMMIT or STAGED. */
  static boolean hasCommitProposal(Register register) {
    return Records.isCommit(register.getAccepted()) || register.getAccepted().hasStaged();
  }
}
