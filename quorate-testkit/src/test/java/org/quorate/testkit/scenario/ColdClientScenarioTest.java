package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;
import static org.quorate.testkit.simulation.network.MessageFilters.matchSender;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.wire.Message.BodyCase;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.DatagramSettings;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;

/** The first transaction of a client that has only the invite. */
final class ColdClientScenarioTest extends Scenario {
  private static final Duration ONE_WAY_DELAY = Duration.ofMillis(100);

  @ParameterizedTest
  @CsvSource({"1, 365", "8, -365"})
  void getsTimeAndRoutesInOneRoundTripDespiteWrongClock(int keyCount, int clockOffsetDays) {
    startCluster(40, createSettings().withDatagrams(new DatagramSettings(1_280, 12_500_000)));
    // Nodes learn the shard map once clients ask them for routes.
    cluster.setBootstrapNodes(List.of(nodeA));
    addClient();
    cluster.getNetwork().setLinkModel(LinkModel.createUniform(ONE_WAY_DELAY, ONE_WAY_DELAY));
    List<String> keys = IntStream.range(0, keyCount).mapToObj(Integer::toString).toList();
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    keys.forEach(key -> request.put(key, "1"));
    SimulatedClient client = cluster.addClient();
    client.setClockOffset(Duration.ofDays(clockOffsetDays));
    long startMicros = cluster.getQueue().getMicros();

    TransactionId id = client.createTransactionIdForKeys(keys);

    // A wait for the validation of the client's address would be a second round trip.
    assertThat(
            (cluster.getQueue().getMicros() - startMicros) / 1_000 / (2 * ONE_WAY_DELAY.toMillis()))
        .isEqualTo(1);
    List<Envelope> routeRequests =
        watchMessages(matchSender(client.getHost()).and(matchKind(BodyCase.ROUTE_REQUEST)));
    assertCommitted(startCommit(client, id, request.build()));
    // The call does not wait for the download of the shard map.
    assertThat(routeRequests)
        .allMatch(envelope -> envelope.message().getRouteRequest().hasListFrom());
    verifyRecords(Maps.toMap(keys, key -> createValue(1, "1")));
  }

  @Test
  void needsNoLookupAfterFirstCallInSmallNetwork() {
    startCluster(40);
    SimulatedClient client = cluster.addClient();
    client.readSnapshot(List.of(KEY));
    runSeconds(5);
    List<Envelope> routeRequests =
        watchMessages(matchSender(client.getHost()).and(matchKind(BodyCase.ROUTE_REQUEST)));

    client.readSnapshot(IntStream.range(0, 64).mapToObj(Integer::toString).toList());

    assertThat(routeRequests).isEmpty();
  }
}
