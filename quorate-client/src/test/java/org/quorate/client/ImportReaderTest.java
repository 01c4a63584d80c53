package org.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.quorate.api.VersionedValue;

class ImportReaderTest {
  private static final List<String> KEYS = List.of("a", "bb");

  private final ImportReader reader = new ImportReader();
  private final List<Integer> snapshotSizes = new ArrayList<>();

  @Test
  void readsBatchInOneSnapshot() {
    assertThat(readRecords(keys -> false)).isEqualTo(createRecords(KEYS));
    assertThat(snapshotSizes).containsExactly(2);
  }

  @Test
  void readsEachKeyOnceSnapshotHasFailed() {
    assertThat(readRecords(keys -> keys.size() > 1)).isEqualTo(createRecords(KEYS));
    assertThat(readRecords(keys -> keys.size() > 1)).isEqualTo(createRecords(KEYS));
    assertThat(snapshotSizes).containsExactly(2, 1, 1, 1, 1);
  }

  @Test
  void failsIfOneKeyIsUnavailable() {
    assertThatThrownBy(() -> readRecords(keys -> keys.contains("bb")))
        .isInstanceOf(UnavailableException.class)
        .hasMessage("no snapshot of [bb]");
  }

  private Map<String, VersionedValue> readRecords(Predicate<List<String>> isFailing) {
    return reader.readRecords(
        KEYS,
        keys -> {
          snapshotSizes.add(keys.size());
          return isFailing.test(keys)
              ? CompletableFuture.failedFuture(new UnavailableException("no snapshot of " + keys))
              : CompletableFuture.completedFuture(createRecords(keys));
        });
  }

  private static Map<String, VersionedValue> createRecords(List<String> keys) {
    return Maps.toMap(keys, key -> new VersionedValue(key.length(), null));
  }
}
