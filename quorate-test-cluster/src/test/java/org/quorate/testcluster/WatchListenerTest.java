package org.quorate.testcluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.api.WatchState;
import org.quorate.client.QuorateClient;
import org.quorate.client.Watch;
import org.quorate.protocol.Keys;

@Tag("slow")
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WatchListenerTest {
  private static final String KEY = "calendar/drill";

  @Test
  void continuesAfterListenerThrowsAnyThrowable() throws Exception {
    List<Throwable> failures =
        List.of(
            new AssertionError("test"), new IOException("test"), new IllegalStateException("test"));
    try (TestCluster cluster = TestCluster.start(3)) {
      QuorateClient client = cluster.connectClient();
      BlockingQueue<Long> versions = new LinkedBlockingQueue<>();
      client.watch(
          List.of(KEY),
          records -> {
            long version = requireNonNull(records.get(KEY)).getVersion();
            versions.add(version);
            throwUndeclared(failures.get((int) version % failures.size()));
          });

      for (long version = 0; version <= failures.size(); version++) {
        assertThat(versions.take()).isEqualTo(version);
        client.runTransaction(
            client.createTransactionId(), transaction -> transaction.put(KEY, "booked"));
      }
    }
  }

  @Test
  void deliversKeysThatSharePositionAndDifferInVersion() throws Exception {
    List<String> keys = List.of("kjcjgfkahcpkelpc", "aaallcandgnlcped");
    assertThat(Keys.computePosition(Keys.encodeKey(keys.get(0))))
        .isEqualTo(Keys.computePosition(Keys.encodeKey(keys.get(1))));
    try (TestCluster cluster = TestCluster.start(1)) {
      QuorateClient client = cluster.connectClient();
      client.runTransaction(transaction -> transaction.put(keys.get(0), "booked"));
      BlockingQueue<List<Long>> versions = new LinkedBlockingQueue<>();

      client.watch(
          keys,
          records ->
              versions.add(
                  keys.stream()
                      .map(key -> requireNonNull(records.get(key)).getVersion())
                      .toList()));

      assertThat(versions.poll(30, TimeUnit.SECONDS)).containsExactly(1L, 0L);
    }
  }

  @Test
  void reportsStatesAcrossOutage() throws Exception {
    try (TestCluster cluster = TestCluster.start(3)) {
      BlockingQueue<WatchState> states = new LinkedBlockingQueue<>();
      Watch watch = cluster.connectClient().watch(List.of(KEY), records -> {});
      watch.setStateListener(
          state -> {
            if (state != WatchState.CONNECTING) {
              states.add(state);
            }
          });
      assertThat(states.take()).isEqualTo(WatchState.CONNECTED);

      for (int index = 0; index < 3; index++) {
        cluster.stopNode(index);
      }
      assertThat(states.take()).isEqualTo(WatchState.DISCONNECTED).isEqualTo(watch.getState());
      for (int index = 0; index < 3; index++) {
        cluster.restartNode(index);
      }

      assertThat(states.take()).isEqualTo(WatchState.CONNECTED);
    }
  }

  @SuppressWarnings("unchecked") // Throws a checked exception as Kotlin code does.
  private static <T extends Throwable> void throwUndeclared(Throwable failure) throws T {
    throw (T) failure;
  }
}
