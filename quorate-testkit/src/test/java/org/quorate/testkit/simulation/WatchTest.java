package org.quorate.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.transaction.watch.KeyWatch;
import org.quorate.protocol.wire.Message;

class WatchTest {
  private static final List<String> KEYS = List.of("deposit/ada", "deposit/bo");

  /** Far below the renewal interval, so that only a notice can meet it. */
  private static final Duration NOTICE_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(25);

  private final SimulatedCluster cluster =
      SimulatedCluster.startNodes(/* nodeCount= */ 12, /* seed= */ 1);
  private final SimulatedClient watcher = cluster.addClient();
  private final SimulatedClient writer = cluster.addClient();
  private final List<Map<String, VersionedValue>> snapshots = new ArrayList<>();
  private final KeyWatch watch = watcher.startWatch(KEYS, snapshots::add).awaitResult();

  @Test
  void reportsConcurrentGuardedUpdatesAtomicallyAndInOrder() {
    waitForVersion(0, NOTICE_TIMEOUT);
    List<PendingResult<TransactionResult>> calls = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      calls.add(writer.startCommit(writer.createTransactionId(), createTransfer()));
      cluster.runFor(Duration.ofMillis(15));
    }
    calls.forEach(PendingResult::awaitResult);

    waitForVersion(200, NOTICE_TIMEOUT);

    assertThat(snapshots.stream().map(WatchTest::getVersion))
        .hasSizeGreaterThan(10)
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(snapshots)
        .allMatch(
            records ->
                requireNonNull(records.get("deposit/bo")).getVersion() == getVersion(records));
    cluster.checkHistory();
  }

  @Test
  void findsChangeAtRenewalWhenEveryNoticeIsLost() {
    waitForVersion(0, NOTICE_TIMEOUT);
    cluster.runFor(Duration.ofSeconds(1));
    var partition = cluster.isolatePeers(List.of(watcher));
    writer.commit(createTransfer());
    cluster.runFor(NOTICE_TIMEOUT);
    assertThat(snapshots).hasSize(1);
    partition.heal();

    waitForVersion(1, RENEWAL_TIMEOUT);
  }

  @Test
  void followsShardThroughReplacementOfItsOwners() {
    waitForVersion(0, NOTICE_TIMEOUT);
    int version = 0;
    for (SimulatedNode owner : cluster.getOwners("deposit/ada").subList(0, 5)) {
      owner.crash();
      cluster.addNode();
      cluster.waitUntilSettled();
      writer.commit(createTransfer());

      waitForVersion(++version, NOTICE_TIMEOUT);
    }
  }

  @Test
  void followsClientToNewAddress() {
    waitForVersion(0, NOTICE_TIMEOUT);
    cluster.runFor(Duration.ofSeconds(1));
    watcher.changeAddress();
    writer.commit(createTransfer());
    waitForVersion(1, RENEWAL_TIMEOUT);

    watcher.changeAddress();
    watcher.execute(watcher.getSession()::renewWatches);
    writer.commit(createTransfer());

    waitForVersion(2, NOTICE_TIMEOUT);
  }

  @Test
  void sendsOnlyRenewalsWhileIdleAndNothingAfterClose() {
    waitForVersion(0, NOTICE_TIMEOUT);
    cluster.runFor(Duration.ofSeconds(1));
    List<Message> messages = new ArrayList<>();
    cluster.dropMessages(
        envelope -> {
          if (envelope.message().hasWatchRequest() || envelope.message().hasReadRequest()) {
            messages.add(envelope.message());
          }
          return false;
        });

    cluster.runFor(Duration.ofMinutes(1));
    // 3 renewals at 2 owners of each key.
    assertThat(messages).allMatch(Message::hasWatchRequest).hasSizeBetween(3 * 2, 3 * 4);

    watcher.execute(watch::close);
    messages.clear();
    writer.commit(createTransfer());
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(messages).noneMatch(Message::hasWatchRequest);
    assertThat(snapshots).hasSize(1);
  }

  private void waitForVersion(long version, Duration timeout) {
    cluster.waitUntil(
        () -> !snapshots.isEmpty() && getVersion(Iterables.getLast(snapshots)) == version, timeout);
  }

  private static long getVersion(Map<String, VersionedValue> records) {
    return requireNonNull(records.get("deposit/ada")).getVersion();
  }

  private static TransactionRequest createTransfer() {
    return TransactionRequest.newBuilder()
        .add("deposit/ada", -1, Long.MIN_VALUE, Long.MAX_VALUE)
        .add("deposit/bo", 1, Long.MIN_VALUE, Long.MAX_VALUE)
        .build();
  }
}
