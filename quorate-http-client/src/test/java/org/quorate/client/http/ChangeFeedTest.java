package org.quorate.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.ChangeCursor;
import org.quorate.api.ChangeEvent;
import org.quorate.api.ForbiddenException;
import org.quorate.api.HashedKeys;
import org.quorate.api.Invite;
import org.quorate.api.Limits;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.RecordClient;
import org.quorate.protocol.ChangeLimits;

/** {@link RecordClient#readChanges} over each transport. */
@Execution(ExecutionMode.CONCURRENT)
class ChangeFeedTest extends NetworkTest {
  private static final String PREFIX = "slot/\"é😀\n/";

  @ParameterizedTest
  @ValueSource(strings = {"udp", "http", "fallback"})
  void reportsEveryKeyAndThenOnlyChanges(String transport) throws Exception {
    List<String> keys =
        IntStream.range(0, 320).mapToObj(index -> PREFIX + "k".repeat(480) + index).toList();
    for (List<String> batch : Lists.partition(keys, Limits.MAX_RECORD_COUNT)) {
      network.operator.runTransaction(
          transaction -> batch.forEach(key -> transaction.put(key, "")));
    }
    putValue("other", "1");
    RecordClient client = network.connectOver(transport, network.invite);
    waitForMarkAge();
    List<ChangeEvent> events = new ArrayList<>();

    ChangeCursor cursor = client.readChanges(null, PREFIX, events::add);
    assertThat(events).map(ChangeEvent::value).containsExactlyInAnyOrderElementsOf(keys);

    events.clear();
    network.operator.runTransaction(
        transaction -> {
          transaction.add(PREFIX, 1, 0, 1);
          transaction.delete("other");
        });
    waitForMarkAge();
    cursor = client.readChanges(new ChangeCursor(cursor.text()), PREFIX, events::add);
    assertThat(events)
        .containsExactlyInAnyOrder(
            new ChangeEvent(ChangeEvent.Kind.KEY, PREFIX),
            new ChangeEvent(ChangeEvent.Kind.KEY_HASH, HashedKeys.formatHash("other")));
    assertThat(events)
        .map(ChangeEvent::computeKeyDigest)
        .containsExactlyInAnyOrderElementsOf(
            Lists.transform(
                List.of(PREFIX, "other"),
                key -> Hashing.sha256().hashString(key, UTF_8).toString().substring(0, 32)));
    assertThat(client.readChangePage(cursor, PREFIX).changes()).isEmpty();
  }

  @Test
  void httpClientRejectsHashedKey() throws IOException {
    RecordClient client = network.connectOver("http", network.invite);
    String key = HashedKeys.hashKey("other");

    assertThatThrownBy(() -> client.getRecord(key)).hasMessageContaining("takes no hashed key");
    assertThatThrownBy(() -> client.runTransaction(transaction -> transaction.delete(key)))
        .hasMessageContaining("takes no hashed key");
  }

  @ParameterizedTest
  @ValueSource(strings = {"udp", "http"})
  void rejectsBadInputAndRestrictedInvites(String transport) throws IOException {
    RecordClient client = network.connectOver(transport, network.invite);
    ChangeCursor cursor = client.readChangePage(null, PREFIX).cursor();

    assertThatThrownBy(() -> client.readChangePage(cursor, ""))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("does not cover");
    for (String prefix : List.of("k".repeat(Limits.MAX_KEY_BYTES + 1), "\ud800")) {
      assertThatThrownBy(() -> client.readChangePage(null, prefix))
          .isInstanceOf(IllegalArgumentException.class);
    }
    for (Invite restricted :
        List.of(
            network.createMember("ada"),
            new CredentialIssuer(network.invite).createNodeInvite("laptop", null))) {
      RecordClient other = network.connectOver(transport, restricted);
      assertThatThrownBy(() -> other.readChangePage(null, "calendar/"))
          .isInstanceOf(ForbiddenException.class);
    }
  }

  private static void waitForMarkAge() throws InterruptedException {
    Thread.sleep(ChangeLimits.MARK_AGE_MICROS / 1_000 + 1_000);
  }
}
