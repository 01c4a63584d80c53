package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.node.replica.restart.FoundingGate;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RoleState;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.SimulatedPeer;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.MessageRule;

/** A network that awaits three owners is founded once (R7). */
class FoundingScenarioTest extends ConflictScenario {
  private SimulatedNode founder;

  @BeforeEach
  void startFounder() {
    cluster = new SimulatedCluster(createSettings());
    founder = cluster.addNode();
  }

  /** The images are from before the first sync, from the first epoch, and from the second. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10})
  void restoredFounderDoesNotFoundSecondNetwork(int imageSeconds) {
    runSeconds(imageSeconds);
    DiskImage image = founder.captureDisk();
    cluster.addNodes(4);
    cluster.waitUntilSettled();
    writeRecords(Map.of(KEY, "10"));
    List<SimulatedPeer> side = new ArrayList<>(List.of(founder));
    founder.rollBackDisk(image);
    cluster.setBootstrapNodes(List.of(founder));
    side.addAll(cluster.addNodes(2));
    SimulatedClient newClient = cluster.addClient();
    side.add(newClient);
    cluster.isolatePeers(side);
    founder.start();

    runSeconds(120);
    assertUnreadable(newClient);
    // An orderly stop passes on no permit that the node did not have.
    restartInOrder();
    runSeconds(120);
    assertUnreadable(newClient);
    assertThat(founder.getStatus().getWarningsList()).contains(FoundingGate.MISSING_PERMIT_WARNING);

    removeNetworkFaults();
    cluster.setBootstrapNodes(cluster.getNodes());
    cluster.waitUntilSettled();
    assertOneChainServes("10");
    assertThat(founder.getStatus().getWarningsList()).isEmpty();
    assertThat(listArchivedValues(cluster.getNodes())).isEmpty();
    verifyRecord(1, "10");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10})
  void founderNeedsNoCommandAfterOrderlyRestarts(int runningSeconds) {
    for (int restartIndex = 0; restartIndex < 2; restartIndex++) {
      runSeconds(runningSeconds);
      restartInOrder();
    }

    cluster.addNodes(2);

    verifyNetworkServes();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void crashedFounderWaitsForCommand(int runningSeconds) {
    runSeconds(runningSeconds);
    founder.restart();
    cluster.addNodes(2);
    runSeconds(120);
    assertUnreadable(cluster.addClient());
    assertThat(founder.getStatus().getWarningsList()).contains(FoundingGate.MISSING_PERMIT_WARNING);

    founder.permitFounding();

    verifyNetworkServes();
  }

  @Test
  void founderThatHasAcceptedThreeOwnersNeedsNoCommandAfterCrash() {
    MessageRule handoffs =
        dropMessages(
            matchMessage(Message::hasHandoff).and(Messages.matchRecipients(founder).negate()));
    cluster.addNodes(2);
    cluster.waitUntil(() -> hasAcceptedThreeOwners(founder.captureDisk()), Duration.ofMinutes(2));
    // The crash loses the seal, which is not synced yet, and no other node has heard of it.
    founder.rollBackDisk(founder.captureDisk());
    handoffs.remove();
    founder.start();
    assertThat(founder.awaitsFoundingPermit()).isTrue();

    verifyNetworkServes();
  }

  @Test
  void adoptedFounderNeedsNoCommand() {
    runSeconds(10);
    founder.adoptStore();
    founder.start();
    cluster.addNodes(2);

    verifyNetworkServes();
  }

  @Test
  void successorOfDrainedFounderNeedsNoCommandAfterOrderlyRestart() {
    SimulatedNode first = founder;
    founder = cluster.addNode();
    first.drain(/* leaving= */ true);
    cluster.waitUntil(() -> !first.isRunning(), Duration.ofMinutes(2));
    restartInOrder();
    cluster.addNodes(2);

    verifyNetworkServes();
  }

  private static boolean hasAcceptedThreeOwners(DiskImage image) {
    NodeStore.Table roles = NodeStore.Table.ROLES;
    return image.getValues(roles.createKey(0, 0), roles.createKey(Long.MAX_VALUE, 0)).stream()
        .map(value -> NodeStore.parseValue(RoleState.parser(), value))
        .flatMap(role -> role.getAccepted().getConfigurationsList().stream())
        .anyMatch(successor -> !successor.getAwaitsOwners());
  }

  private void restartInOrder() {
    founder.startQuit(() -> {});
    waitUntil(() -> !founder.isRunning());
    founder.start();
  }

  private void verifyNetworkServes() {
    cluster.waitUntilSettled();
    writeRecords(Map.of(KEY, "10"));
    assertThat(cluster.getOwners(KEY)).hasSize(3);
    verifyRecord(1, "10");
  }
}
