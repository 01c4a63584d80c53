package org.quorate.testkit.simulation.swarm;

import java.util.ArrayList;
import java.util.List;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.runtime.SimulationFailure;
import org.quorate.testkit.simulation.swarm.RollbackObserver.Answer;

/** Attributes the violations of a history to the known issue whose answers they all depend on. */
final class KnownIssues {
  static final String FORK = "fork-deletes-commits";
  static final String UNWITNESSED_ROLLBACK = "unwitnessed-rollback";

  private KnownIssues() {}

  /**
   * Returns the known issue that explains the invalid history of {@code cluster}.
   *
   * @throws SimulationFailure with the violations that remain without the discarded answers
   */
  static String attributeViolations(SimulatedCluster cluster, RollbackObserver rollbacks) {
    List<Answer> discarded = new ArrayList<>(rollbacks.listForkedAnswers());
    try {
      cluster.checkHistory(new AnswerFilter(cluster.getClients(), discarded)::filterHistory);
      return FORK;
    } catch (SimulationFailure notOnlyFork) {
      discarded.addAll(rollbacks.listErasedAnswers());
      cluster.checkHistory(new AnswerFilter(cluster.getClients(), discarded)::filterHistory);
      return UNWITNESSED_ROLLBACK;
    }
  }
}
