package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testkit.simulation.SimulatedNode;

/**
 * A node whose store was damaged starts empty, and deletes the damaged files once it is repaired.
 */
class DamagedStoreRepairScenarioTest extends Scenario {
  @Test
  void isRepairedOnceAllItsShardsHaveReplacedIt() {
    List<SimulatedNode> damaged = replaceStores(KEY, /* nodeCount= */ 3);
    runSeconds(90);

    assertThat(
            cluster.pollUntil(
                () -> damaged.stream().allMatch(SimulatedNode::isRepaired),
                Duration.ofSeconds(1),
                SETTLE_BOUND))
        .isTrue();
  }

  @Test
  void isNotRepairedWhileEarlierShardHasNoQuorum() {
    List<SimulatedNode> damaged = replaceStores(KEY, /* nodeCount= */ 4);

    for (int second = 0; second < 180; second++) {
      runSeconds(1);
      assertThat(damaged).as("after %s s", second).noneMatch(SimulatedNode::isRepaired);
    }
    assertUnreadable(cluster.addClient());
    assertThat(damaged).anyMatch(DamagedStoreRepairScenarioTest::hasOnlyActiveRoles);
  }

  /** After a restart of all nodes, no route cache names the shard. */
  @ParameterizedTest
  @ValueSource(strings = {KEY, "a", "f", "l", "n", "o"})
  void isNotRepairedIfEveryOwnerOfEarlierShardIsDamaged(String key) {
    List<SimulatedNode> damaged = replaceStores(key, /* nodeCount= */ 7);
    cluster.getNodes().forEach(SimulatedNode::restart);

    for (int second = 0; second < 120; second++) {
      runSeconds(1);
      assertThat(damaged).as("after %s s", second).noneMatch(SimulatedNode::isRepaired);
    }
  }

  /** Restarts {@code nodeCount} of the 7 owners of {@code key} with empty stores. */
  private List<SimulatedNode> replaceStores(String key, int nodeCount) {
    startCluster(40, createSettings().withoutInvariantChecks());
    List<SimulatedNode> damaged = cluster.getOwners(key).subList(0, nodeCount);
    damaged.forEach(SimulatedNode::wipeDisk);
    damaged.forEach(SimulatedNode::start);
    return damaged;
  }

  private static boolean hasOnlyActiveRoles(SimulatedNode node) {
    return node.getStatus().getRolesCount() > 0
        && node.getStatus().getRolesList().stream()
            .allMatch(role -> role.getPhase() == RolePhase.ROLE_ACTIVE);
  }
}
