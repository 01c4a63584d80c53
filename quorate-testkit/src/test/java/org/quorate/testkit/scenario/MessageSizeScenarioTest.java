package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.FROM_NODE;
import static org.quorate.testkit.scenario.Messages.OUTCOME_REQUEST;
import static org.quorate.testkit.scenario.Messages.READ_REQUEST;
import static org.quorate.testkit.scenario.Messages.RECOVERY;
import static org.quorate.testkit.scenario.Messages.REGISTER_REQUEST;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchVote;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Limits;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.RecordCodec;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.CommitListReply;
import org.quorate.protocol.wire.CommitListRequest;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.Row;
import org.quorate.protocol.wire.Vote;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedClient.ExportResult;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;

/** Lists that exceed the largest message. The simulator fails a run in which a peer sends one. */
@Tag("slow")
final class MessageSizeScenarioTest extends Scenario {
  private static final String SUFFIX = ".".repeat(LargeValues.MAX_INLINE_BYTES);

  @Test
  void grantsReadLocksBehindPendingAppendsOnEveryKey() {
    startCluster(3);
    List<String> keys = createKeys(Limits.MAX_RECORD_COUNT);
    List<SimulatedClient> writers = addClients(40);
    SimulatedClient reader = addClient();
    dropMessages(RECOVERY.or(REGISTER_REQUEST));
    List<Call> appends =
        writers.stream().map(writer -> startCommit(writer, createAppends(keys, SUFFIX))).toList();
    awaitLocks(keys.get(0), writers.size(), nodeA, nodeB, nodeC);
    List<Envelope> grants =
        watchMessages(matchVote(Vote.Kind.GRANTED).and(matchRecipients(reader)));

    Call read = startReadAndPut(reader, keys, keys.get(0));
    waitUntil(() -> sumBytes(grants) > 3L * Network.MAX_MESSAGE_BYTES);

    removeNetworkFaults();
    read.awaitResult();
    appends.forEach(Call::awaitResult);
    Map<String, VersionedValue> records = auditRecords(keys);
    assertThat(keys.subList(1, keys.size()))
        .extracting(key -> records.get(key).getSize())
        .containsOnly((int) countCommits(appends) * SUFFIX.length());
  }

  @Test
  void grantsReadLockBehindMoreChangesThanOneMessageHolds() {
    startCluster(3);
    int lockCount = 2_000;
    installLocks(List.of(KEY), lockCount, /* commitTimestamp= */ 0);
    SimulatedClient reader = addClient();

    Call read = startReadAndPut(reader, List.of(KEY), KEY);
    Envelope grant =
        awaitMessage(
            matchRecipients(reader)
                .and(
                    envelope ->
                        Iterables.any(
                            envelope.message().getVotes().getVotesList(),
                            vote -> vote.getPredecessorsCount() > 0)));

    assertThat(grant.message().getVotes().getVotesList())
        .extracting(Vote::getPredecessorsCount)
        .contains(lockCount);
    removeNetworkFaults();
    assertCommitted(read);
    verifyRecord(2, "read");
  }

  @Test
  void commitsFunctionThatHasFoldedManyLargeRecords() {
    List<String> keys = createKeys(10);
    String ledger = installUnfoldedLedgers(keys);
    SimulatedClient reader = addClient();
    List<Envelope> changes = watchMessages(Messages.CHANGE.and(matchRecipients(nodeA)));

    assertCommitted(startReadAndPut(reader, keys, KEY));

    assertThat(sumBytes(changes)).isGreaterThan(Network.MAX_MESSAGE_BYTES);
    assertThat(
            addClient()
                .readSnapshot(keys)
                .equals(Maps.toMap(keys, key -> createValue(3, ledger + SUFFIX))))
        .isTrue();
  }

  @Test
  @ExpectedToFail(value = "folded-reads-exceed-member-quota", withExceptions = KnownBugError.class)
  void commitsFunctionOfMemberThatHasFoldedManyLargeRecords() {
    List<String> keys = createKeys(16);
    installUnfoldedLedgers(keys);
    SimulatedClient member = cluster.addClient(MemberScenario.createMember("ada", "read,write:*"));
    List<Envelope> refusals = watchMessages(matchVote(Vote.Kind.OVERLOADED));

    Call call = startReadAndPut(member, keys, KEY);

    KnownBugError.throwIf(!call.awaitResult().isCommitted() && !refusals.isEmpty());
    assertCommitted(call);
  }

  /** Gives each of {@code keys} the returned value, and a committed append that stays pending. */
  private String installUnfoldedLedgers(List<String> keys) {
    startCluster(3);
    String ledger = ".".repeat(230_000);
    keys.forEach(key -> cluster.writeRecords(Map.of(key, ledger)));
    runSeconds(5);
    // An owner folds a committed update through a read.
    dropMessages(READ_REQUEST.and(FROM_NODE));
    installLocks(
        keys, 1, NodeState.getStoredRecord(nodeA, Iterables.getLast(keys)).getTimestamp() + 1);
    cluster.addUnrecordedKeys(keys);
    return ledger;
  }

  @Test
  void listsLocksForRevivalInPages() {
    startCluster(3);
    List<String> keys =
        createKeys(50).stream().map(key -> "/".repeat(Limits.MAX_KEY_BYTES - 12) + key).toList();
    installLocks(keys, 100, /* commitTimestamp= */ 0);
    SimulatedClient operator = addClient();
    List<CommitListReply> pages = new ArrayList<>();

    for (long start = 0;
        start < Shards.POSITION_LIMIT;
        start = Iterables.getLast(pages).getCoveredEnd()) {
      int pageCount = pages.size();
      CommitListRequest.Builder request =
          CommitListRequest.newBuilder().setStart(start).setEnd(Shards.POSITION_LIMIT);
      operator
          .getSession()
          .getRequester()
          .call(
              nodeA.getHost().getPeer(),
              Message.newBuilder().setCommitListRequest(request),
              SETTLE_BOUND.toMillis(),
              reply -> pages.add(requireNonNull(reply).getCommitListReply()));
      waitUntil(() -> pages.size() > pageCount);
    }

    assertThat(pages.stream().flatMap(page -> page.getEntriesList().stream()))
        .filteredOn(entry -> entry.getTimestamp() == 0)
        .hasSize(keys.size() * 100);
  }

  @Test
  void handsOffReceiptWhoseRegistersExceedLargestMessage() {
    startCluster(3);
    ByteString receiptKey = getReceiptKey(addClient().createTransactionId());
    Change.Replace.Builder replace =
        Change.Replace.newBuilder().setValue(ByteString.copyFromUtf8(SUFFIX.repeat(8)));
    int registerCount = 300;
    Map<ByteString, Row> rows = new LinkedHashMap<>();
    for (long attemptId = 1; attemptId <= registerCount; attemptId++) {
      Register.Builder register =
          Register.newBuilder()
              .setAttemptId(attemptId)
              .setAccepted(Records.createCommit(1))
              .addWrites(
                  KeyChange.newBuilder()
                      .setKey(ByteString.copyFromUtf8(KEY))
                      .setChange(Change.newBuilder().setReplace(replace)));
      rows.put(
          NodeStore.Table.REGISTERS.createKey(attemptId, receiptKey),
          createRow(receiptKey).addRegisters(register).build());
    }

    installRows(rows);

    assertThat(nodeC.getStorage().getVisibleEntries().keySet()).containsAll(rows.keySet());
  }

  @Test
  void exportsRowWhoseLocksExceedLargestMessage() {
    startCluster(3);
    installLocks(List.of(KEY), 2_000, /* commitTimestamp= */ 0);
    PendingResult<ExportResult> export = addClient().startExport(List.of(), () -> 0);
    awaitMessage(Messages.matchMessage(Message::hasScanReply));

    removeNetworkFaults();

    assertThat(export.awaitResult().records()).isEqualTo(Map.of(KEY, createValue(1, "10")));
  }

  @Test
  void exportsCommittedLocksOfEveryPartOfPage() {
    startCluster(3);
    List<String> keys = new ArrayList<>(createKeys(3));
    dropMessages(READ_REQUEST.and(FROM_NODE));
    installLocks(keys, 240, /* commitTimestamp= */ 1);
    cluster.addUnrecordedKeys(keys);
    List<Envelope> parts =
        watchMessages(Messages.matchMessage(message -> message.getScanReply().hasNextAttemptId()));

    Map<String, VersionedValue> records =
        addClient().startExport(List.of(), () -> 0).awaitResult().records();

    assertThat(parts).isNotEmpty();
    assertThat(keys)
        .extracting(key -> records.get(key).getSize())
        .containsOnly(240 * SUFFIX.length());
  }

  /** Gives each key {@code lockCount} appends, of which the owners learn nothing more. */
  private void installLocks(List<String> keys, int lockCount, long commitTimestamp) {
    ByteString transactionId = ByteString.copyFrom(addClient().createTransactionId().toByteArray());
    Change change = Change.newBuilder().setAppend(ByteString.copyFromUtf8(SUFFIX)).build();
    Map<ByteString, Row> rows = new LinkedHashMap<>();
    for (ByteString key : Iterables.transform(keys, ByteString::copyFromUtf8)) {
      for (long attemptId = 1; attemptId <= lockCount; attemptId++) {
        Lock.Builder lock =
            Lock.newBuilder()
                .setTransactionId(transactionId)
                .setAttemptId(attemptId)
                .setMaxTimestamp(1)
                .setCommitTimestamp(commitTimestamp)
                .setChange(change);
        rows.put(RecordCodec.createLockKey(attemptId, key), createRow(key).addLocks(lock).build());
      }
    }
    installRows(rows);
  }

  /** Stores {@code rows} at two owners, whose restarts bring them to all three. */
  private void installRows(Map<ByteString, Row> rows) {
    dropMessages(OUTCOME_REQUEST.or(RECOVERY));
    for (SimulatedNode node : List.of(nodeA, nodeB)) {
      rows.forEach((storageKey, row) -> node.getStorage().put(storageKey, row.toByteString()));
      node.getStorage().sync(() -> {});
    }
    runSeconds(1);
    restartThroughHandoff(nodeA);
    restartThroughHandoff(nodeB);
    restartThroughHandoff(nodeC);
  }

  private static Row.Builder createRow(ByteString key) {
    return Row.newBuilder().setRecord(Record.newBuilder().setKey(key));
  }

  private static Call startReadAndPut(SimulatedClient client, List<String> keys, String putKey) {
    TransactionRequest request = TransactionRequest.newBuilder().put(putKey, "read").build();
    return startTransaction(
        client,
        transaction -> transaction.read(keys, records -> transaction.commit(request), () -> {}));
  }

  private static TransactionRequest createAppends(List<String> keys, String suffix) {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    keys.forEach(key -> request.append(key, suffix));
    return request.build();
  }

  private static List<String> createKeys(int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(index -> "ledger/" + index).toList();
  }

  private static long sumBytes(List<Envelope> envelopes) {
    return envelopes.stream().mapToLong(envelope -> envelope.message().getSerializedSize()).sum();
  }
}
