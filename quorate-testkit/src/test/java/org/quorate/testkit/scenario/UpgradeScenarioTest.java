package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.Row;
import org.quorate.testkit.simulation.SimulatedNode;

/** A network that an earlier release left in the middle of its transactions. */
class UpgradeScenarioTest extends Scenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void settlesAttemptWhoseAbandonIsStoredAsEmptyDecision(boolean isChosen) {
    startCluster(3);
    dropMessages(Messages.VOTES.or(Messages.RECOVERY));
    Call call = startCommit(createBlindPut("9"));
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);
    call.client().crash();
    runSeconds(1);
    Register.Builder register =
        Register.newBuilder()
            .setAttemptId(findAttemptId())
            .setPromisedBallot(1_000)
            .setAcceptedBallot(1_000)
            .setAcceptedEpoch(getRoute().getEpoch())
            .setAccepted(Decision.getDefaultInstance());
    if (isChosen) {
      register.setChosen(Decision.getDefaultInstance());
    }
    ByteString receiptKey = getReceiptKey(call.id());
    Row.Builder row =
        Row.newBuilder().addRegisters(register).setRecord(Record.newBuilder().setKey(receiptKey));
    for (SimulatedNode node : cluster.getNodes()) {
      node.getStorage()
          .installEntry(
              NodeStore.Table.REGISTERS.createKey(register.getAttemptId(), receiptKey),
              row.build().toByteString());
    }

    cluster.getNodes().forEach(SimulatedNode::restart);
    removeNetworkFaults();

    verifyRecord(1, "10");
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
  }

  private long findAttemptId() {
    return nodeA.getStorage().getVisibleEntries().keySet().stream()
        .filter(NodeStore.Table.LOCKS::containsKey)
        .mapToLong(NodeStore::getKeyNumber)
        .findFirst()
        .orElseThrow();
  }
}
