package org.quorate.testkit.scenario;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;

/** After a full stop, A runs with B and then with C, and B returns. No client writes meanwhile. */
class MajorityForkScenarioTest extends Scenario {
  @Test
  void commitsAfterOwnerReturns() {
    runBothPairs(/* isRolledBack= */ false);

    assertCommitsAfterReturnOfB();
  }

  /** Both pairs have resumed one epoch. B alone has the chosen successor, and A and C the fork. */
  @Test
  @ExpectedToFail(value = "fork-of-majority-stops-shard", withExceptions = AssertionError.class)
  void commitsAfterOwnerReturnsToForkOfMajority() {
    runBothPairs(/* isRolledBack= */ true);

    assertCommitsAfterReturnOfB();
  }

  private void runBothPairs(boolean isRolledBack) {
    startCluster(3, createSettings().withoutInvariantChecks());
    cluster.setBootstrapNodes(List.of(nodeA, nodeB, nodeC));
    long epoch = getRoute().getEpoch();
    cluster.getNodes().forEach(SimulatedNode::crash);
    DiskImage image = nodeA.captureDisk();
    startPair(nodeB, epoch);
    nodeA.crash();
    nodeB.crash();
    if (isRolledBack) {
      nodeA.rollBackDisk(image);
    }
    startPair(nodeC, epoch);
  }

  /** Starts A and {@code coOwner}, and waits until they serve an epoch above {@code epoch}. */
  private void startPair(SimulatedNode coOwner, long epoch) {
    nodeA.start();
    coOwner.start();
    cluster.runFor(SETTLE_BOUND);
    // Not an assertion, which the expected failure would accept.
    cluster.waitUntil(
        () -> getRoute().getEpoch() > epoch && cluster.getOwners(KEY).size() == 2, SETTLE_BOUND);
  }

  private void assertCommitsAfterReturnOfB() {
    nodeB.start();
    cluster.runFor(SETTLE_BOUND);

    assertCommitted(startCommit(cluster.addClient(), createCheckedPut("ada")));
    verifyRecord(2, "ada");
  }
}
