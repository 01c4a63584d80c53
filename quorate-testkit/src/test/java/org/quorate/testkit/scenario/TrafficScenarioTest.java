package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.BALLOT_ZERO;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.OUTCOME;
import static org.quorate.testkit.scenario.Messages.OUTCOME_REQUEST;
import static org.quorate.testkit.scenario.Messages.RECOVERY;
import static org.quorate.testkit.scenario.Messages.REGISTER_REPLY;
import static org.quorate.testkit.scenario.Messages.REGISTER_REQUEST;
import static org.quorate.testkit.scenario.Messages.TO_NODE;
import static org.quorate.testkit.scenario.Messages.VOTES;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Message.BodyCase;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.SimulatedHost;

/** Which messages a transaction omits or repeats, and what covers for the loss of the others. */
final class TrafficScenarioTest extends Scenario {
  private static final Duration ONE_WAY_DELAY = Duration.ofMillis(100);

  @Test
  void retransmitsReadOnceWithoutRouteLookupIfSomeOwnerHasReplied() {
    SimulatedClient client = startClusterAndClient(Shards.OWNER_COUNT);
    List<Envelope> requests =
        watchMessages(LOCK_REQUEST.and(CHANGE.negate()).and(matchRecipients(nodeB)));
    List<Envelope> routeRequests = watchMessages(matchKind(BodyCase.ROUTE_REQUEST));
    MessageRule loss = dropMessages(VOTES.and(matchSenders(nodeA).negate()));

    Call call = startCommit(client, createBlindPut("9"));
    awaitMatches(loss, Shards.OWNER_COUNT - 1);
    loss.remove();

    assertCommitted(call);
    assertThat(requests).hasSize(2);
    assertThat(routeRequests).isEmpty();
    verifyRecord(2, "9");
  }

  @ParameterizedTest
  @CsvSource({"true, 4", "false, 5"})
  void commitsUncontendedBookingInFewestOneWayDelaysWithNoCopy(boolean isStaged, int delayCount) {
    SimulatedClient client = startClusterAndClient(Shards.OWNER_COUNT);
    client.setStagedCommitPermitted(isStaged);
    List<Envelope> requests = watchMessages(LOCK_REQUEST.or(REGISTER_REQUEST));

    Call call = startTransaction(client, createReadAndCommit(KEY, createBlindPut("9")));
    cluster.runFor(ONE_WAY_DELAY.multipliedBy(2L * delayCount + 1).dividedBy(2));

    assertThat(call.result().isDone()).isTrue();
    assertCommitted(call);
    assertThat(requests).hasSize(3 * Shards.OWNER_COUNT);
    verifyRecord(2, "9");
  }

  @Test
  void commitsVotedKeyWithoutRetransmissionWhenFirstCopiesAreLost() {
    SimulatedClient client = startClusterAndClient(Shards.OWNER_COUNT);
    List<Envelope> proposals = watchMessages(REGISTER_REQUEST);
    Set<SimulatedHost> acceptors = new HashSet<>();
    Set<SimulatedHost> recipients = new HashSet<>();
    dropMessages(REGISTER_REQUEST.and(envelope -> recipients.add(envelope.recipient())));
    dropMessages(OUTCOME.and(matchRecipients(client)));
    dropMessages(
        REGISTER_REPLY
            .and(matchRecipients(client))
            .and(envelope -> acceptors.add(envelope.sender())));

    assertCommitted(startTransaction(client, createReadAndCommit("other", createDecrement())));

    assertThat(acceptors).as("owners whose accept was lost").isNotEmpty();
    assertThat(proposals).hasSize(2 * Shards.OWNER_COUNT);
    verifyRecord(2, "9");
  }

  @ParameterizedTest
  @CsvSource({"false, false, 5", "true, true, 5", "false, true, 1"})
  void releasesAllLocksOfCoordinatorThatVanishesAfterItsProposal(
      boolean isVoted, boolean permitsStagedCommit, int expectedRecipientCount) {
    SimulatedClient client = startClusterAndClient(Shards.OWNER_COUNT);
    client.setStagedCommitPermitted(permitsStagedCommit);
    List<Envelope> accepts = watchMessages(REGISTER_REPLY.and(TO_NODE));
    List<Envelope> recoveryRequests = watchMessages(RECOVERY.or(OUTCOME_REQUEST));

    startTransaction(client, createReadAndCommit(isVoted ? "other" : KEY, createDecrement()));
    awaitMessage(BALLOT_ZERO);
    client.crash();
    runSeconds(5);

    assertThat(accepts.stream().map(Envelope::recipient).distinct())
        .hasSize(expectedRecipientCount);
    assertThat(recoveryRequests).isEmpty();
    assertThat(cluster.countLocks()).isZero();
    verifyRecord(2, "9");
  }

  @Test
  void orphanWithSeveralAppendsCommitsThroughBackups() {
    SimulatedClient client = startClusterAndClient(Shards.OWNER_COUNT);
    byte[] suffix = {'a'};
    TransactionRequest request =
        TransactionRequest.newBuilder().append("log/1", suffix).append("log/2", suffix).build();

    startTransaction(client, createReadAndCommit(KEY, request));
    awaitMessage(Messages.BALLOT_ZERO);
    client.crash();
    runSeconds(1);

    verifyRecords(Map.of("log/1", createValue(1, "a"), "log/2", createValue(1, "a")));
  }

  @Test
  void createsIdInShardOfKeyUntilLatenciesAreKnown() {
    SimulatedClient client = startClusterAndClient(40);
    long keyShard = getRoute().getShard();
    assertThat(Shards.getDepth(keyShard)).isPositive();

    for (int index = 0; index < 20; index++) {
      ByteString receiptKey = getReceiptKey(client.createTransactionIdForKeys(List.of(KEY)));
      assertThat(getConfiguration(receiptKey).getRoute().getShard()).isEqualTo(keyShard);
    }
  }

  private SimulatedClient startClusterAndClient(int nodeCount) {
    startCluster(nodeCount);
    cluster.getNetwork().setLinkModel(LinkModel.createUniform(ONE_WAY_DELAY, ONE_WAY_DELAY));
    return addClient();
  }
}
