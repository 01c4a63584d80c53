package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RepairHint;
import org.quorate.testkit.simulation.network.Envelope;

/** C is a co-owner of A and B in both chains, and takes no record from their fork (R7). */
class ForkedRepairScenarioTest extends ForkScenario {
  @BeforeEach
  void passOnlyRepairsBetweenChains() {
    informedClient = commitAndRollBackTwoOwners();
    // The network keeps A and B as owners.
    dropMessages(Messages.ELECTION.and(matchSenders(nodeA, nodeB).negate()));
    forkClient = cluster.addClient();
    partition = cluster.isolatePeers(List.of(nodeA, nodeB, forkClient));
    startFork(/* handoffCount= */ 1);
    for (int commitCount = 0; commitCount < 3; commitCount++) {
      assertCommitted(startCommit(forkClient, createBlindPut("fork")));
    }
    Predicate<Envelope> fromFork = matchSenders(nodeA, nodeB, forkClient);
    Predicate<Envelope> toFork = matchRecipients(nodeA, nodeB, forkClient);
    dropMessages(
        matchMessage(sent -> !sent.hasFetchRequest() && !sent.hasFetchReply() && !sent.hasRepair())
            .and(sent -> fromFork.test(sent) != toFork.test(sent)));
    partition.heal();
  }

  @Test
  void fetchGetsNoRecordOfFork() {
    RepairHint.Builder hint = RepairHint.newBuilder().setKey(Keys.encodeKey(KEY)).setVersion(3);
    var replies =
        watchMessages(matchMessage(Message::hasFetchReply).and(matchSenders(nodeA, nodeB)));

    for (int round = 0; round < 5; round++) {
      informedClient
          .getSession()
          .getContext()
          .send(nodeC.getHost().getPeer(), Message.newBuilder().setRepairHint(hint));
      runSeconds(3);
    }

    assertThat(replies).isNotEmpty();
    assertThat(NodeState.getStoredRecord(nodeC, KEY).getVersion()).isEqualTo(2);
  }

  @Test
  void foldOfForkIsNotMerged() {
    var repairs = watchMessages(matchMessage(Message::hasRepair).and(matchRecipients(nodeC)));
    TransactionRequest credit = TransactionRequest.newBuilder().add(OTHER_KEY, 1, 0, 100).build();

    for (int index = 0; index < 5; index++) {
      startCommit(forkClient, credit);
    }
    runSeconds(5);

    assertThat(repairs).isNotEmpty();
    assertThat(NodeState.getStoredRecord(nodeC, OTHER_KEY).getVersion()).isZero();
  }
}
