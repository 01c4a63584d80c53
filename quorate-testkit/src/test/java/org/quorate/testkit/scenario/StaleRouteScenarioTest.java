package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;

/** No owner in the cached routes of a client answers it, so none sends it a newer route. */
class StaleRouteScenarioTest extends Scenario {
  private static final int KEY_COUNT = 256;

  @Test
  void looksUpAllRoutesOfAttemptThatTimesOut() {
    startCluster(3, createSettings().withGenesis(genesis -> genesis.setSplitBytes(4_096)));
    List<String> keys = IntStream.range(0, KEY_COUNT).mapToObj(index -> "item/" + index).toList();
    for (List<String> batch : Lists.partition(keys, 32)) {
      cluster.writeRecords(Maps.toMap(batch, key -> "x".repeat(1_000)));
    }
    cluster.waitUntil(() -> cluster.getShardMap().getEntries().size() >= 10, Duration.ofMinutes(2));
    cluster.waitUntilSettled();
    SimulatedClient client = addClient();
    replaceAllNodes();
    client.refreshAddresses();
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    keys.subList(0, 32).forEach(key -> request.put(key, "y"));

    assertCommitted(startCommit(client, request.build()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstUseOfStoredRouteRequestsCurrentOne(boolean passesKeyWithId) {
    startCluster(3);
    Route stored = getRoute();
    replaceAllNodes();
    cluster.setBootstrapNodes(cluster.getRunningNodes());
    SimulatedClient client = cluster.addClient();
    client.getSession().getRouteCache().addRoute(stored);
    client.getSession().getRouteCache().markRoutesUnconfirmed();
    List<Envelope> staleRequests =
        watchMessages(
            Messages.matchSenders(client)
                .and(Messages.matchRecipients(nodeA))
                .and(envelope -> !envelope.message().hasRouteRequest()));

    TransactionId id =
        client.createTransactionIdForKeys(passesKeyWithId ? List.of(KEY) : List.of());
    assertCommitted(startCommit(client, id, createCheckedPut("9")));

    assertThat(staleRequests).hasSize(passesKeyWithId ? 0 : 1);
  }

  /** Such a client retransmits its route request only once before its read stalls. */
  @Test
  void clientWithSlowRoundTripsAsksNodeOfItsInvite() {
    startCluster(3);
    List<SimulatedClient> clients = addClients(60);
    clients.forEach(client -> client.readSnapshot(List.of(KEY)));
    replaceAllNodes();
    cluster.setBootstrapNodes(cluster.getRunningNodes());

    for (SimulatedClient client : clients) {
      client.refreshAddresses();
      client.getSession().getRequester().getRoundTrip().addSample(10_000);
      assertThat(client.readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(1, "10"));
    }
  }
}
