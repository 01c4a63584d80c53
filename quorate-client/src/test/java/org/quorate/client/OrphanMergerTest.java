package org.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.Record;

class OrphanMergerTest {
  @Test
  void mergesEveryOrphanInSeveralBuckets(@TempDir Path directory) {
    Map<String, VersionedValue> expected = new HashMap<>();
    Map<String, VersionedValue> exported = new HashMap<>();
    try (OrphanMerger merger = new OrphanMerger(exported::put, (key, orphanKey) -> {}, directory)) {
      for (int index = 0; index < 140_000; index++) {
        String key = "item/~/" + index;
        String orphanKey = KeyLayout.UNPARTITIONED.hashKey(key);
        Record orphan = Record.newBuilder().setKey(Keys.encodeKey(orphanKey)).setVersion(2).build();
        merger.addPage(Map.of(orphanKey, new VersionedValue(2, null)), List.of(orphan), List.of());
        switch (index % 3) {
          case 0 -> expected.put(orphanKey, new VersionedValue(2, null));
          case 1 -> merger.addPage(Map.of(), List.of(), List.of(Keys.encodeKey(key)));
          default -> {
            merger.addPage(Map.of(key, new VersionedValue(1, new byte[1])), List.of(), List.of());
            expected.put(key, new VersionedValue(3, new byte[1]));
          }
        }
      }

      assertThat(merger.finishExport()).isEqualTo(expected.size());
    }
    assertThat(exported).isEqualTo(expected);
  }
}
