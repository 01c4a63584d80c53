package org.quorate.client.http;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Limits;
import org.quorate.api.StripedCounter;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.client.ClientOptions;
import org.quorate.client.QuorateClient;
import org.quorate.client.RecordClient;

/** Stale snapshots, stale watches and striped counters on every client. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class StaleReadTest extends NetworkTest {
  private static final String KEY = "calendar/drill";
  private static final Duration MAX_STALENESS = Duration.ofMinutes(1);

  @ParameterizedTest
  @CsvSource({"udp, false", "udp, true", "http, false", "http, true", "fallback, true"})
  void includesOwnCommitsAndReads(String transport, boolean isMember) throws Exception {
    RecordClient client = connectClient(transport, isMember);
    RecordClient staleView = client.withMaxStaleness(MAX_STALENESS).withTimeout(MAX_STALENESS);

    client.runTransaction(transaction -> transaction.append("ledger/ada", "paid"));
    assertThat(staleView.getRecord("ledger/ada").getString()).isEqualTo("paid");

    putValue(KEY, "ben");
    assertThat(client.getRecord(KEY).getString()).isEqualTo("ben");
    assertThat(staleView.getRecord(KEY).getString()).isEqualTo("ben");

    BlockingQueue<String> values = new LinkedBlockingQueue<>();
    putValue(KEY, "cleo");
    network.addResource(client.watch(List.of(KEY), records -> values.add(getText(records))));
    assertThat(values.take()).isEqualTo("cleo");
    assertThat(staleView.getRecord(KEY).getString()).isEqualTo("cleo");
  }

  /** The gateway leaves a large value out of its own watch, and reads it separately. */
  @ParameterizedTest
  @CsvSource({"udp, 10", "http, 10", "http, 10000", "fallback, 10000"})
  void watchDeliversLatestValue(String transport, int valueBytes) throws Exception {
    BlockingQueue<String> values = new LinkedBlockingQueue<>();
    network.addResource(
        connectClient(transport, /* isMember= */ true)
            .withMaxStaleness(MAX_STALENESS)
            .watch(List.of(KEY), records -> values.add(getText(records))));
    assertThat(values.take()).isEqualTo("null");

    for (String letter : List.of("a", "b")) {
      putValue(KEY, letter.repeat(valueBytes));
      assertThat(values.take()).isEqualTo(letter.repeat(valueBytes));
    }
  }

  @Test
  void includesCommitOfEarlierClientOfStateDirectory() throws IOException {
    ClientOptions options = ClientOptions.DEFAULT.withStateDirectory(directory.resolve("state"));
    try (QuorateClient client = QuorateClient.connect(network.invite, options)) {
      client.runTransaction(transaction -> transaction.put(KEY, "ada"));
    }

    try (QuorateClient client = QuorateClient.connect(network.invite, options)) {
      assertThat(client.withMaxStaleness(MAX_STALENESS).getRecord(KEY).getString())
          .isEqualTo("ada");
    }
  }

  @ParameterizedTest
  @CsvSource({"udp, false", "udp, true", "http, true"})
  void sumsMostStripes(String transport, boolean isMember) throws IOException {
    RecordClient client = connectClient(transport, isMember);
    RecordClient staleView = client.withMaxStaleness(Duration.ZERO);
    StripedCounter fees = new StripedCounter("calendar/fees", Limits.MAX_STALE_RECORD_COUNT);
    for (int amount = 1; amount <= 10; amount++) {
      commitRequest(TransactionRequest.newBuilder().add(fees.pickKey(), amount, 0, 100).build());
    }

    assertThat(staleView.getSum(fees)).isEqualTo(55);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.getSum(fees))
        .withMessageContaining("1024 for a snapshot with a maximum staleness");
    putValue("calendar/fees/7", "seven");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> staleView.getSum(fees))
        .withMessageContaining("\"calendar/fees/7\" is not a decimal");
  }

  @ParameterizedTest
  @ValueSource(strings = {"udp", "http"})
  void refusesValuesAboveLimitOfSnapshot(String transport) throws IOException {
    List<String> keys = new StripedCounter("photo", Limits.MAX_RECORD_COUNT + 1).listKeys();
    keys.forEach(key -> putValue(key, "x".repeat(Limits.MAX_VALUE_BYTES)));
    RecordClient staleView =
        connectClient(transport, /* isMember= */ false).withMaxStaleness(Duration.ZERO);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> staleView.getSnapshot(keys))
        .withMessageContaining("exceed the limit of 16777216 bytes");
  }

  private RecordClient connectClient(String transport, boolean isMember) throws IOException {
    return network.connectOver(transport, isMember ? network.createMember("ada") : network.invite);
  }

  private static String getText(Map<String, VersionedValue> records) {
    return String.valueOf(requireNonNull(records.get(KEY)).getString());
  }
}
