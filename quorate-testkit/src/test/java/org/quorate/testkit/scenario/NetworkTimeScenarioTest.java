package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.READ_REPLY;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageRule;

/** A client's network time is one that a majority of nodes supports, or it is unknown. */
class NetworkTimeScenarioTest extends Scenario {
  private static final long MAX_ERROR_MILLIS = 1_000;

  @ParameterizedTest
  @CsvSource({"1, 1", "1, -720", "2, 24", "2, -720"})
  void ignoresMinorityThatRestartsCutOffWithWrongClock(int cutOffCount, int offsetHours) {
    startCluster(5);
    List<SimulatedNode> minority = cluster.getNodes().subList(0, cutOffCount);
    List<SimulatedNode> majority = cluster.getNodes().subList(cutOffCount, 5);
    dropMessages(
        Messages.FROM_NODE
            .and(Messages.TO_NODE)
            .and(
                envelope ->
                    Messages.containsHost(minority, envelope.sender())
                        != Messages.containsHost(minority, envelope.recipient())));
    for (SimulatedNode node : minority) {
      node.setClockOffset(Duration.ofHours(offsetHours));
      node.restart();
    }
    runSeconds(20);
    cluster.setBootstrapNodes(List.of(minority.get(0), majority.get(0)));
    SimulatedClient client = cluster.addClient();

    MessageRule cut = dropMessages(matchSenders(client).and(matchRecipients(majority)));
    assertThat(readTimeError(client)).isEmpty();
    cut.remove();

    assertThat(readTimeError(client).orElseThrow()).isLessThan(MAX_ERROR_MILLIS);
    assertCommitted(startCommit(client, createBlindPut("9")));
    assertThat(readTimeError(client).orElseThrow()).isLessThan(MAX_ERROR_MILLIS);
  }

  /** The founder's store keeps the route of the root shard, with one owner. */
  @Test
  void ignoresFounderThatSplitItsShardAlone() {
    cluster =
        SimulatedCluster.startNodes(
            1,
            createSettings()
                .withGenesis(genesis -> genesis.setSingleNode(true).setSplitBytes(50_000)));
    SimulatedNode founder = cluster.getNodes().get(0);
    for (int index = 0; index < 20; index++) {
      cluster.writeRecords(Map.of("item/" + index, "x".repeat(4_000)));
    }
    cluster.waitUntil(() -> cluster.getShardMap().getEntries().size() > 1, Duration.ofMinutes(2));
    cluster.addNodes(2);
    cluster.waitUntilSettled();

    assertTellsNoTimeWhenCutOff(founder, founder::restart);
  }

  @Test
  void ignoresNodeThatKnowsOnlyAnotherSoleOwner() {
    cluster =
        SimulatedCluster.startNodes(
            1, createSettings().withGenesis(genesis -> genesis.setSingleNode(true)));
    SimulatedNode second = cluster.addNode();
    runSeconds(20);
    cluster.setBootstrapNodes(List.of(second));
    SimulatedClient client = cluster.addClient();
    client.execute(() -> client.getSession().fetchAllRoutes(20_000, isFetched -> {}));
    assertThat(readTimeError(client)).isPresent();

    assertTellsNoTimeWhenCutOff(second, () -> {});
  }

  private void assertTellsNoTimeWhenCutOff(SimulatedNode node, Runnable afterClockJump) {
    cluster.setBootstrapNodes(List.of(node));
    SimulatedClient client = cluster.addClient();
    cluster.isolatePeers(List.of(node, client));
    node.setClockOffset(Duration.ofHours(24));
    afterClockJump.run();
    runSeconds(20);

    assertThat(readTimeError(client).orElse(0L)).isLessThan(MAX_ERROR_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresReplyThatArrivesDuringFreeze(boolean knowsTime) {
    startCluster(3);
    SimulatedClient client = knowsTime ? addClient() : cluster.addClient();
    List<Boolean> results = new ArrayList<>();
    if (knowsTime) {
      var unused = client.startSnapshot(List.of(KEY));
      awaitMessage(READ_REPLY.and(matchRecipients(client)));
    } else {
      client.execute(() -> client.getSession().synchronizeClock(60_000, results::add));
      awaitMessage(matchRecipients(client));
    }

    client.pause();
    runSeconds(18);
    client.resume();
    runSeconds(3);

    assertThat(readTimeError(client).orElseThrow()).isLessThan(MAX_ERROR_MILLIS);
  }
}
