package org.quorate.node.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.protocol.Shards;
import org.quorate.protocol.WritePrefixes;
import org.quorate.protocol.wire.AdoptionPageReply;
import org.quorate.testing.KnownBugError;

class CommitComparisonTest {
  private static final long LOW_SHARD = 0b10;
  private static final long HIGH_SHARD = 0b11;
  private static final long TIMESTAMP = TimeUnit.DAYS.toMicros(20_000);
  private static final long EARLIER_TIMESTAMP = TIMESTAMP - TimeUnit.HOURS.toMicros(1);

  private final CommitComparison comparison = new CommitComparison();

  @Test
  void acceptsCommitWhoseWriteWasReplaced() {
    addWrites(TIMESTAMP, TIMESTAMP + 1);
    comparison.addReceipts(createPage(LOW_SHARD, TIMESTAMP, LOW_SHARD, HIGH_SHARD).build());
    comparison.addReceipts(createPage(HIGH_SHARD, TIMESTAMP + 1, HIGH_SHARD).build());

    assertThat(comparison.findIncompleteCommit()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsCommitThatLacksAnyWrite(boolean lacksFirst) {
    addWrites(
        lacksFirst ? EARLIER_TIMESTAMP : TIMESTAMP, lacksFirst ? TIMESTAMP : EARLIER_TIMESTAMP);
    comparison.addReceipts(createPage(LOW_SHARD, EARLIER_TIMESTAMP).build());
    comparison.addReceipts(createPage(LOW_SHARD, TIMESTAMP, LOW_SHARD, HIGH_SHARD).build());

    assertThat(comparison.findIncompleteCommit()).isEqualTo(TIMESTAMP);
  }

  /** The receipt lists no writes, and the copy of {@code LOW_SHARD} lacks one. */
  @Test
  @ExpectedToFail(value = "live-backup-half-applies", withExceptions = KnownBugError.class)
  void findsCommitOfEarlierReleaseThatLacksWrite() {
    addWrites(EARLIER_TIMESTAMP, TIMESTAMP);
    comparison.addReceipts(createPage(LOW_SHARD, EARLIER_TIMESTAMP).build());
    comparison.addReceipts(createPage(HIGH_SHARD, TIMESTAMP).build());

    KnownBugError.throwIf(comparison.findIncompleteCommit() == 0);
  }

  @Test
  void findsWriteThatLacksItsReceipt() {
    addWrites(EARLIER_TIMESTAMP, TIMESTAMP);
    comparison.addReceipts(createPage(LOW_SHARD, EARLIER_TIMESTAMP, LOW_SHARD).build());

    assertThat(comparison.findIncompleteCommit()).isEqualTo(TIMESTAMP);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsWriteWhoseReceiptRevivalOrRetentionHasRemoved(boolean isRevived) {
    addWrites(EARLIER_TIMESTAMP, TIMESTAMP);
    long millis = TimeUnit.MICROSECONDS.toMillis(TIMESTAMP) + 1;
    AdoptionPageReply.Builder page = AdoptionPageReply.newBuilder().setShard(LOW_SHARD);
    comparison.addReceipts(
        (isRevived ? page.setRevivalMillis(millis) : page.setDeleteWatermarkMillis(millis))
            .build());

    assertThat(comparison.findIncompleteCommit()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void revivalExplainsOnlyLossInItsOwnShard(boolean lacksReceipt, boolean isLowShardRevived) {
    addWrites(EARLIER_TIMESTAMP, TIMESTAMP);
    comparison.addWrites(
        AdoptionPageReply.newBuilder()
            .setShard(isLowShardRevived ? LOW_SHARD : HIGH_SHARD)
            .setRevivalMillis(TimeUnit.MICROSECONDS.toMillis(TIMESTAMP) + 1)
            .build());
    if (lacksReceipt) {
      comparison.addLatestCommits(
          AdoptionPageReply.newBuilder().putLatestCommitTimestamps(0, TIMESTAMP).build());
    } else {
      comparison.addReceipts(createPage(HIGH_SHARD, TIMESTAMP, LOW_SHARD, HIGH_SHARD).build());
    }
    comparison.addReceipts(createPage(LOW_SHARD, EARLIER_TIMESTAMP, LOW_SHARD).build());

    assertThat(comparison.findIncompleteCommit()).isEqualTo(isLowShardRevived ? 0 : TIMESTAMP);
  }

  private void addWrites(long lowTimestamp, long highTimestamp) {
    comparison.addWrites(createPage(LOW_SHARD, lowTimestamp, LOW_SHARD).build());
    comparison.addWrites(createPage(HIGH_SHARD, highTimestamp, HIGH_SHARD).build());
  }

  /** Returns a page of {@code shard} with one entry, at the start of each written shard. */
  private static AdoptionPageReply.Builder createPage(
      long shard, long timestamp, Long... writtenShards) {
    List<Long> positions = List.of(writtenShards).stream().map(Shards::getStart).toList();
    return AdoptionPageReply.newBuilder()
        .setShard(shard)
        .addEntries(
            AdoptionPageReply.Entry.newBuilder()
                .setTimestamp(timestamp)
                .setPrefixes(WritePrefixes.encodePositions(positions)));
  }
}
