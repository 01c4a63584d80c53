package org.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.VersionedValue;

class RecordSpoolTest {
  @TempDir private Path directory;

  @Test
  void keepsRecordsInFileWithoutNameDespiteInterrupt() {
    try (RecordSpool spool = new RecordSpool(directory)) {
      addRecords(spool);
      spool.discardRecords();
      Thread.currentThread().interrupt();
      List<Map.Entry<String, VersionedValue>> expected = addRecords(spool);

      assertThat(spool.iterateRecords()).toIterable().containsExactlyElementsOf(expected);
      assertThat(spool.iterateRecords()).toIterable().containsExactlyElementsOf(expected);
      assertThat(Thread.interrupted()).isTrue();
      assertThat(directory).isEmptyDirectory();
    }
  }

  @Test
  void namesDirectoryThatItCannotUse() {
    Path missing = directory.resolve("missing");
    try (RecordSpool spool = new RecordSpool(missing)) {
      assertThatThrownBy(() -> addRecords(spool))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("temporary file in " + missing);
    }
  }

  private static List<Map.Entry<String, VersionedValue>> addRecords(RecordSpool spool) {
    List<Map.Entry<String, VersionedValue>> records = new ArrayList<>();
    for (int index = 1; index <= 1_000; index++) {
      VersionedValue value = new VersionedValue(index, new byte[10 * index]);
      spool.addRecord("k" + index, value);
      records.add(Map.entry("k" + index, value));
    }
    return records;
  }
}
