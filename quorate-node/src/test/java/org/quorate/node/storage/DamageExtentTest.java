package org.quorate.node.storage;

import static com.google.common.base.Preconditions.checkState;
import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a stopped store loses with one flipped bit, and whether it notices. */
class DamageExtentTest {
  private static final ByteString DAMAGED_KEY = copyFromUtf8("record 1");
  private static final ByteString DAMAGED_VALUE = copyFromUtf8("the damaged value");
  private static final ByteString NEIGHBOR_KEY = copyFromUtf8("record 2");
  private static final ByteString NEIGHBOR_VALUE = copyFromUtf8("the intact value");
  private static final long CHECKPOINT_ALWAYS_BYTES = 1;
  private static final long CHECKPOINT_NEVER_BYTES = 1 << 20;

  private final ManualLoop loop = new ManualLoop();
  @TempDir private Path directory;

  /** Two owners that each lose a whole page leave no majority for any record in it. */
  @Test
  @ExpectedToFail(value = "disjoint-damage-stops-shard", withExceptions = AssertionError.class)
  void keepsIntactRecordOfDamagedPage() throws IOException {
    writeRecords(CHECKPOINT_ALWAYS_BYTES);
    damageValue("rows.db");

    try (SqliteStorage storage = openStorage(CHECKPOINT_NEVER_BYTES)) {
      assertThat(storage.get(NEIGHBOR_KEY)).isEqualTo(NEIGHBOR_VALUE);
    }
  }

  @Test
  void keepsRecordOfIntactPage() throws IOException {
    writeRecords(CHECKPOINT_ALWAYS_BYTES);

    try (SqliteStorage storage = openStorage(CHECKPOINT_NEVER_BYTES)) {
      assertThat(storage.get(NEIGHBOR_KEY)).isEqualTo(NEIGHBOR_VALUE);
    }
  }

  @Test
  @ExpectedToFail(value = "redo-tail-damage", withExceptions = AssertionError.class)
  void detectsDamagedLastBatchAfterPowerLoss() throws IOException {
    writeRecords(CHECKPOINT_NEVER_BYTES);
    // This file is synced only at shutdown.
    Files.write(directory.resolve(SequenceFile.FILE_NAME), new byte[0]);

    assertDamageOfLastBatchIsDetected();
  }

  @Test
  void detectsDamagedLastBatchAfterShutdown() throws IOException {
    writeRecords(CHECKPOINT_NEVER_BYTES);

    assertDamageOfLastBatchIsDetected();
  }

  private void assertDamageOfLastBatchIsDetected() throws IOException {
    damageValue("redo-*.log");

    try (SqliteStorage storage = openStorage(CHECKPOINT_NEVER_BYTES)) {
      assertThat(storage.isRolledBack() || DAMAGED_VALUE.equals(storage.get(DAMAGED_KEY)))
          .as("the store has the synced value, or reports a rollback")
          .isTrue();
    }
  }

  private void writeRecords(long checkpointBytes) throws IOException {
    try (SqliteStorage storage = openStorage(checkpointBytes)) {
      storage.put(DAMAGED_KEY, DAMAGED_VALUE);
      storage.put(NEIGHBOR_KEY, NEIGHBOR_VALUE);
      storage.sync(() -> {});
      loop.waitUntil(() -> storage.getBacklogBytes() == 0 && !storage.isCheckpointing());
    }
  }

  private void damageValue(String glob) throws IOException {
    Path file = TestFiles.findFile(directory, glob);
    int offset = Files.readString(file, ISO_8859_1).indexOf(DAMAGED_VALUE.toStringUtf8());
    checkState(offset >= 0, "%s does not contain the value", file);
    TestFiles.flipBits(file, offset, /* mask= */ 1);
  }

  private SqliteStorage openStorage(long checkpointBytes) throws IOException {
    StoreOptions options =
        new StoreOptions(new JdbcSqliteEngine(), checkpointBytes, Long.MAX_VALUE);
    return SqliteStorage.open(directory, options, loop, loop);
  }
}
