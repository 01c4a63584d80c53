package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.PROGRESS;
import static org.quorate.testkit.scenario.Messages.UNASKED_PROMISE;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** The timers by which the decision owners end an attempt that is silent after round 1. */
class AwaitedOrphanScenarioTest extends Scenario {
  private static final int RECOVERY_DELAY_MILLIS = 780;

  private final List<TransactionContext> executions = new ArrayList<>();
  private SimulatedClient holder;
  private SimulatedClient waiter;

  /** Makes {@code nodeA} the learner of the holder's attempt. */
  @BeforeEach
  void startClients() {
    startCluster(3);
    holder = addClient();
    waiter = addClient();
    holder
        .getSession()
        .getRequester()
        .getShardLatencies()
        .addOwnerSample(nodeA.getHost().getPeer(), 0);
    for (int sampleCount = 0; sampleCount < 1_000; sampleCount++) {
      holder.getSession().getRequester().getRoundTrip().addSample(RECOVERY_DELAY_MILLIS);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAwaitedAttemptGetsPromisesWithinRecoveryDelay(boolean isAwaited) {
    List<Envelope> promises = watchMessages(UNASKED_PROMISE);
    startOrphan();
    if (isAwaited) {
      startCommit(waiter, createBlindPut("9"));
    }

    cluster.runFor(Duration.ofMillis(RECOVERY_DELAY_MILLIS - 100));

    assertThat(!promises.isEmpty()).isEqualTo(isAwaited);
    verifyRecord(isAwaited ? 2 : 1, isAwaited ? "9" : "10");
  }

  @Test
  void attemptCommitsDespiteEarlyPromiseAfterOneLostMessage() {
    List<Envelope> promises = watchMessages(UNASKED_PROMISE);
    MessageRule loss = dropMessages(PROGRESS.and(matchSenders(holder)).and(matchRecipients(nodeA)));
    Call call = startFunction();
    waitUntil(() -> executions.size() == 1);
    Call rival = startCommit(waiter, createBlindPut("8"));
    awaitMatches(loss, 1);
    loss.remove();
    cluster.runFor(Duration.ofMillis(2 * RECOVERY_DELAY_MILLIS));

    holder.execute(() -> executions.get(0).commit(createBlindPut("9")));

    assertCommitted(call);
    assertCommitted(rival);
    assertThat(promises).isNotEmpty();
    assertThat(NodeState.getCount(holder, "attempts")).isOne();
    verifyRecord(3, "8");
  }

  @Test
  void coordinatorWhoseFirstVoteIsNotYetDueGetsNoPromise() {
    List<Envelope> promises = watchMessages(UNASKED_PROMISE);
    MessageRule votes = holdMessages(matchRecipients(holder).and(Messages.VOTES));
    Call call = startCommit(holder, createBlindPut("9"));
    awaitMatches(votes, 3);
    Call rival = startCommit(waiter, createBlindPut("8"));

    cluster.runFor(Duration.ofMillis(RECOVERY_DELAY_MILLIS - 100));
    votes.release();

    assertCommitted(call);
    assertCommitted(rival);
    assertThat(promises).isEmpty();
    verifyRecord(3, "8");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void learnerPreparesIfOnlyOneOwnerHasLockRequest(boolean isLearner) {
    SimulatedNode recipient = isLearner ? nodeA : nodeB;
    dropMessages(LOCK_REQUEST.and(matchSenders(holder)).and(matchRecipients(recipient).negate()));
    dropMessages(Messages.OUTCOME_REQUEST);
    List<Envelope> prepares = watchMessages(Messages.PREPARE);
    startOrphan();

    cluster.runFor(Duration.ofMillis(2 * RECOVERY_DELAY_MILLIS));

    assertThat(prepares).isNotEmpty().allMatch(matchSenders(nodeA));
    verifyRecord(1, "10");
  }

  private void startOrphan() {
    List<Envelope> requests = watchMessages(LOCK_REQUEST);
    startFunction();
    waitUntil(() -> !requests.isEmpty());
    cluster.runFor(Duration.ofMillis(20));
    holder.crash();
  }

  private Call startFunction() {
    return startTransaction(
        holder,
        transaction ->
            transaction.read(List.of(KEY), records -> executions.add(transaction), () -> {}));
  }
}
