package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quorate.api.ChangeEvent;
import org.quorate.api.ChangePage;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.Record;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;

/** The change feed reports only a lost shard as unavailable, and within the documented delay. */
class ChangeFeedAvailabilityScenarioTest extends Scenario {
  @Test
  void concurrentPollsOfOneClientFindShardAvailable() {
    startCluster(3);
    installRecords(
        IntStream.range(0, 10_000)
            .mapToObj(
                index ->
                    Record.newBuilder()
                        .setKey(Keys.encodeKey("item/" + index))
                        .setVersion(1)
                        .setTimestamp(1)
                        .setValue(ByteString.copyFrom(new byte[200]))
                        .build())
            .toList());
    SimulatedClient consumer = addClient();
    cluster.setCpuSlowdowns(List.of(2.0));

    List<PendingResult<Optional<ChangePage>>> polls =
        Stream.generate(() -> consumer.startChangeRead(null, "")).limit(64).toList();

    assertThat(polls).noneMatch(ChangeFeedAvailabilityScenarioTest::reportsUnavailableShard);
  }

  @Test
  void lostShardDelaysPageByAtMostEightSeconds() {
    startCluster(3);
    List<SimulatedClient> consumers = addClients(10);
    nodeB.crash();
    nodeC.crash();

    List<PendingResult<Optional<ChangePage>>> polls =
        consumers.stream().map(consumer -> consumer.startChangeRead(null, "")).toList();
    cluster.runFor(Duration.ofMillis(8_200));

    assertThat(polls).allMatch(poll -> poll.isDone() && reportsUnavailableShard(poll));
  }

  private static boolean reportsUnavailableShard(PendingResult<Optional<ChangePage>> poll) {
    return poll.awaitResult().orElseThrow().changes().stream()
        .anyMatch(event -> event.kind() == ChangeEvent.Kind.UNAVAILABLE);
  }
}
