package org.quorate.protocol.bulk;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.quorate.api.Limits;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;

/** Groups records into transactions that each touch few shards. */
public final class Batches {
  private static final int MAX_BATCH_BYTES = Limits.MAX_VALUE_BYTES;

  private record Positioned<T>(long position, T item) {}

  private Batches() {}

  /**
   * Splits {@code items} into batches of neighbouring positions that are within the {@link Limits},
   * in random order so that concurrent batches go to different shards.
   */
  public static <T> List<List<T>> groupByPosition(
      KeyLayout layout,
      Iterator<T> items,
      Function<T, String> getKey,
      ToIntFunction<T> getSize,
      Random random) {
    List<Positioned<T>> sorted = new ArrayList<>();
    items.forEachRemaining(
        item ->
            sorted.add(
                new Positioned<>(
                    layout.computePosition(Keys.encodeKey(getKey.apply(item))), item)));
    sorted.sort(Comparator.comparingLong(Positioned::position));
    List<List<T>> batches = new ArrayList<>();
    List<T> batch = new ArrayList<>();
    long byteCount = 0;
    for (Positioned<T> entry : sorted) {
      if (batch.isEmpty()
          || batch.size() == Limits.MAX_RECORD_COUNT
          || byteCount >= MAX_BATCH_BYTES) {
        batch = new ArrayList<>();
        batches.add(batch);
        byteCount = 0;
      }
      batch.add(entry.item());
      byteCount += getSize.applyAsInt(entry.item());
    }
    Collections.shuffle(batches, random);
    return batches;
  }
}
