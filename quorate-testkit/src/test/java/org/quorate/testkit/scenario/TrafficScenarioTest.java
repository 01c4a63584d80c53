package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.FROM_NODE;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.OUTCOME;
import static org.quorate.testkit.scenario.Messages.PROGRESS;
import static org.quorate.testkit.scenario.Messages.READ_REPLY;
import static org.quorate.testkit.scenario.Messages.READ_REQUEST;
import static org.quorate.testkit.scenario.Messages.REGISTER_REPLY;
import static org.quorate.testkit.scenario.Messages.REGISTER_REQUEST;
import static org.quorate.testkit.scenario.Messages.TO_NODE;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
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
  void answersOneOfTwoCopiesOfRead() {
    SimulatedClient client = startClusterAndClient(Shards.OWNER_COUNT);
    List<Envelope> requests = watchMessages(READ_REQUEST.and(matchSenders(client)));
    List<Envelope> replies = watchMessages(READ_REPLY.and(matchRecipients(client)));

    assertCommitted(startReadAndWrite(client));

    assertThat(requests).hasSize(2 * Shards.OWNER_COUNT);
    assertThat(replies).hasSize(Shards.OWNER_COUNT);
    verifyRecord(2, "9");
  }

  @Test
  void retransmitsReadOnceWithoutRouteLookupIfSomeOwnerHasReplied() {
    SimulatedClient client = startClusterAndClient(Shards.OWNER_COUNT);
    List<Envelope> requests = watchMessages(READ_REQUEST.and(matchRecipients(nodeB)));
    List<Envelope> routeRequests = watchMessages(matchKind(BodyCase.ROUTE_REQUEST));
    MessageRule loss = dropMessages(READ_REPLY.and(matchSenders(nodeA).negate()));

    Call call = startReadAndWrite(client);
    awaitMatches(loss, Shards.OWNER_COUNT - 1);
    loss.remove();

    assertCommitted(call);
    assertThat(requests).hasSize(3);
    assertThat(routeRequests).isEmpty();
    verifyRecord(2, "9");
  }

  @Test
  void commitsWithoutProposalWhenFirstCopyOfEachDelegationAndAcceptIsLost() {
    SimulatedClient client = startClusterAndClient(Shards.OWNER_COUNT);
    List<Envelope> proposals = watchMessages(REGISTER_REQUEST);
    Set<SimulatedHost> acceptors = new HashSet<>();
    Set<SimulatedHost> delegates = new HashSet<>();
    dropMessages(PROGRESS.and(envelope -> delegates.add(envelope.recipient())));
    dropMessages(OUTCOME.and(matchRecipients(client)));
    dropMessages(
        REGISTER_REPLY
            .and(matchRecipients(client))
            .and(envelope -> acceptors.add(envelope.sender())));

    assertCommitted(startReadAndWrite(client));

    assertThat(delegates).as("owners that lost a delegation").isNotEmpty();
    assertThat(acceptors).as("owners whose accept was lost").isNotEmpty();
    assertThat(proposals).isEmpty();
    verifyRecord(2, "9");
  }

  @Test
  void releasesAllLocksOfVanishedCoordinatorWithAcceptsAmongFiveOwners() {
    SimulatedClient client = startClusterAndClient(Shards.OWNER_COUNT);
    List<Envelope> accepts = watchMessages(REGISTER_REPLY.and(FROM_NODE).and(TO_NODE));
    List<Envelope> recoveryRequests =
        watchMessages(REGISTER_REQUEST.or(matchKind(BodyCase.OUTCOME_REQUEST)));

    startReadAndWrite(client);
    awaitMessage(LOCK_REQUEST);
    client.crash();
    runSeconds(5);

    assertThat(accepts.stream().map(Envelope::recipient).distinct()).hasSize(5);
    assertThat(recoveryRequests).isEmpty();
    assertThat(cluster.countLocks()).isZero();
    verifyRecord(2, "9");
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

  private static Call startReadAndWrite(SimulatedClient client) {
    return startTransaction(
        client,
        transaction ->
            transaction.read(
                List.of(KEY), records -> transaction.commit(createBlindPut("9")), () -> {}));
  }
}
