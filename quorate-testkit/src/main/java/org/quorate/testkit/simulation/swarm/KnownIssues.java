package org.quorate.testkit.simulation.swarm;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.runtime.Counters;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.runtime.SimulationFailure;
import org.quorate.testkit.simulation.swarm.RollbackObserver.Answer;

/** Attributes the violations of a history to the known issue whose answers they all depend on. */
final class KnownIssues {
  static final String FORK = "fork-deletes-commits";
  static final String UNWITNESSED_ROLLBACK = "unwitnessed-rollback";
  static final String EXPIRED_COMMIT = "revival-expires-unannounced-commit";
  static final String CONFLICT = "independent-fork-stops-shard";

  /** Counts the checks in which an ID that only a fork has locked had no outcome in time. */
  static final String FORKED_SETTLEMENT_COUNTER = "settlement_forked";

  /** Counts the payments whose result is from a fork, and contradicts the final records. */
  static final String FORKED_PAYMENT_COUNTER = "members_payment_forked";

  private KnownIssues() {}

  /**
   * Returns the violation of {@link #FORK} that a check has only counted, so that it could go on.
   */
  static @Nullable SimulationFailure findCountedViolation(Counters counters) {
    for (String name : List.of(FORKED_PAYMENT_COUNTER, FORKED_SETTLEMENT_COUNTER)) {
      Long count = counters.getCounts().get(name);
      if (count != null) {
        return new SimulationFailure(name, "the counter is " + count);
      }
    }
    return null;
  }

  /**
   * Returns the known issue that explains the invalid history of {@code cluster}.
   *
   * @throws SimulationFailure with the violations that remain without the discarded answers
   */
  static String attributeViolations(SimulatedCluster cluster, RollbackObserver rollbacks) {
    List<Answer> discarded = new ArrayList<>(rollbacks.listForkedAnswers());
    if (isValidWithout(cluster, discarded)) {
      return FORK;
    }
    discarded.addAll(rollbacks.listErasedAnswers());
    if (isValidWithout(cluster, discarded)) {
      return UNWITNESSED_ROLLBACK;
    }
    discarded.addAll(rollbacks.listExpiredAnswers());
    cluster.checkHistory(new AnswerFilter(cluster.getClients(), discarded)::filterHistory);
    return EXPIRED_COMMIT;
  }

  private static boolean isValidWithout(SimulatedCluster cluster, List<Answer> discarded) {
    try {
      cluster.checkHistory(new AnswerFilter(cluster.getClients(), discarded)::filterHistory);
      return true;
    } catch (SimulationFailure violations) {
      return false;
    }
  }
}
