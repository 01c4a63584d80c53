package org.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.KeyLayout;

class HashBucketsTest {
  private static final VersionedValue DELETED = new VersionedValue(2, null);

  @TempDir private Path directory;

  @Test
  void passesRowsOfEachKeyOnceInOneBoundedBucket() {
    List<String> expectedKeys = new ArrayList<>();
    List<String> joinedKeys = new ArrayList<>();
    try (RecordSpool hashed = new RecordSpool(directory);
        RecordSpool texts = new RecordSpool(directory)) {
      for (int index = 0; index < 5_000; index++) {
        String key = "item/~/" + index;
        expectedKeys.add(key);
        hashed.addRecord(KeyLayout.UNPARTITIONED.hashKey(key), DELETED);
        texts.addRecord(key, DELETED);
      }

      HashBuckets.processBuckets(
          List.of(hashed, texts),
          /* maxRowCount= */ 20,
          parts -> {
            List<String> keys = listKeys(parts.get(1));
            assertThat(listKeys(parts.get(0)))
                .hasSizeLessThanOrEqualTo(20)
                .isEqualTo(keys.stream().map(KeyLayout.UNPARTITIONED::hashKey).toList());
            joinedKeys.addAll(keys);
          });
    }

    assertThat(joinedKeys.stream().sorted()).isEqualTo(expectedKeys.stream().sorted().toList());
  }

  @Test
  void passesTooManyRowsOfOneKeyTogether() {
    List<String> keys = new ArrayList<>();
    try (RecordSpool spool = new RecordSpool(directory)) {
      spool.addRecord("a", DELETED);
      spool.addRecord("a", DELETED);

      HashBuckets.processBuckets(
          List.of(spool), /* maxRowCount= */ 1, parts -> keys.addAll(listKeys(parts.get(0))));
    }

    assertThat(keys).containsExactly("a", "a");
  }

  private static List<String> listKeys(RecordSpool spool) {
    List<String> keys = new ArrayList<>();
    spool.replayRecords((key, value) -> keys.add(key));
    return keys;
  }
}
