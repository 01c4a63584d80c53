package org.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.google.common.collect.Iterators;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.KeyLayout;

class DeletionMatcherTest {
  private static final KeyLayout LAYOUT = KeyLayout.PARTITIONED;
  private static final VersionedValue DELETED = new VersionedValue(2, null);

  @Test
  void matchesSeveralBucketsOfDeletionsWithOneScan(@TempDir Path directory) {
    List<String> keys =
        IntStream.rangeClosed(0, HashBuckets.MAX_ROW_COUNT).mapToObj(index -> "k" + index).toList();
    List<String> storedKeys = keys.subList(0, 1_000);
    Set<String> expectedKeys = new HashSet<>(storedKeys);
    keys.stream().skip(storedKeys.size()).map(LAYOUT::hashKey).forEach(expectedKeys::add);
    AtomicInteger scanCount = new AtomicInteger();

    try (DeletionMatcher matcher = new DeletionMatcher(directory)) {
      assertThat(
              matcher.deferDeletions(
                  Iterators.transform(
                      keys.iterator(), key -> Map.entry(LAYOUT.hashKey(key), DELETED))))
          .isExhausted();
      matcher.matchDeletions(
          (consumer, orphanListener) -> {
            scanCount.incrementAndGet();
            orphanListener.accept("k7", "orphan");
            storedKeys.forEach(key -> consumer.accept(key, new VersionedValue(1, new byte[1])));
          },
          new MarkerFilter(Collections.emptyIterator()),
          (key, isRepeated) -> fail("%s is ignored", key),
          bucket -> {
            assertThat(bucket).hasSizeLessThan(HashBuckets.MAX_ROW_COUNT);
            for (Map.Entry<String, VersionedValue> deletion : bucket) {
              assertThat(expectedKeys.remove(deletion.getKey())).isTrue();
              assertThat(deletion.getValue()).isEqualTo(DELETED);
              assertThat(matcher.findOrphanKey(deletion.getKey(), LAYOUT))
                  .isEqualTo(deletion.getKey().equals("k7") ? "orphan" : null);
            }
          });
    }

    assertThat(scanCount).hasValue(1);
    assertThat(expectedKeys).isEmpty();
  }
}
