package org.quorate.node.storage;

import static com.google.common.base.Preconditions.checkState;
import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.protocol.runtime.Storage;
import org.quorate.testing.KnownBugError;

/** What a stopped store loses with damaged bytes, and whether it notices. */
class DamageExtentTest {
  private static final ByteString DAMAGED_KEY = copyFromUtf8("record 1");
  private static final ByteString DAMAGED_VALUE = copyFromUtf8("the damaged value");
  private static final ByteString NEIGHBOR_KEY = copyFromUtf8("record 2");
  private static final ByteString NEIGHBOR_VALUE = copyFromUtf8("the intact value");
  private static final long CHECKPOINT_ALWAYS_BYTES = 1;
  private static final long CHECKPOINT_NEVER_BYTES = 1 << 20;
  private static final int PAGE_ID = 7;

  private final ManualLoop loop = new ManualLoop();
  @TempDir private Path directory;

  /** Two owners that each lose a whole page leave no majority for any record in it. */
  @Test
  void keepsIntactRecordOfDamagedPage() throws IOException {
    writeRecords(CHECKPOINT_ALWAYS_BYTES);
    damageValue("rows.db");

    assertRecordsAreIntact();
    assertThat(directory.resolve(RowTableOpener.DAMAGED_PAGES_NAME)).doesNotExist();
  }

  @Test
  void keepsIntactRecordBesideRecordWithTwoDamagedBytes() throws IOException {
    writeRecords(CHECKPOINT_ALWAYS_BYTES);
    damageValue("rows.db");
    TestFiles.flipBitsOfText(directory.resolve("rows.db"), "damaged value");

    assertRecordsAreIntact();
  }

  @Test
  @ExpectedToFail(value = "disjoint-damage-stops-shard", withExceptions = KnownBugError.class)
  void keepsIntactRecordBesideRecordWithThreeDamagedBytes() throws IOException {
    writeRecords(CHECKPOINT_ALWAYS_BYTES);
    damageValue("rows.db");
    TestFiles.flipBitsOfText(directory.resolve("rows.db"), "damaged value");
    TestFiles.flipBitsOfText(directory.resolve("rows.db"), "aged value");

    try (SqliteStorage storage = openStorage(CHECKPOINT_NEVER_BYTES)) {
      ByteString value = storage.get(NEIGHBOR_KEY);
      KnownBugError.throwIf(value == null);
      assertThat(value).isEqualTo(NEIGHBOR_VALUE);
    }
  }

  @Test
  void correctsEveryByteOfBlock() throws IOException {
    byte[] block = encodeBlock();
    int checksum = PageTable.computeChecksum(PAGE_ID, block);
    for (int offset = 0; offset < block.length; offset++) {
      byte[] damaged = block.clone();
      damaged[offset] ^= (byte) (1 + offset % 255);

      assertThat(BlockCorrector.correctBlock(PAGE_ID, damaged, checksum)).isEqualTo(block);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 4055", "30, 2000", "4047, 4048", "4054, 4055"})
  void correctsTwoBytesOfBlock(int firstOffset, int secondOffset) throws IOException {
    byte[] block = encodeBlock();
    byte[] damaged = block.clone();
    damaged[firstOffset] ^= (byte) 0xa5;
    damaged[secondOffset] ^= (byte) 0xff;
    int checksum = PageTable.computeChecksum(PAGE_ID, block);

    assertThat(BlockCorrector.correctTwoBytes(PAGE_ID, damaged, checksum)).isEqualTo(block);
  }

  @Test
  void checkpointAddsFingerprintToUnchangedBlockOfFormatTwo() throws IOException {
    writeRecords(CHECKPOINT_ALWAYS_BYTES);
    removeFingerprints();
    try (RowTable table = new RowTable(new JdbcSqliteEngine(), directory.resolve("rows.db"))) {
      Checkpoint checkpoint = table.readCheckpoint();
      assertThat(table.loadIndex(checkpoint)).isTrue();
      table.writeEntries(new Overlay(), checkpoint.sequence());
    }
    damageValue("rows.db");

    assertRecordsAreIntact();
  }

  /** Other damage can have the CRC-32 of one wrong byte, and so can an earlier page. */
  @Test
  void refusesCorrectionThatOnlyChecksumConfirms() throws IOException {
    byte[] earlier = encodeBlock();
    byte[] colliding = earlier.clone();
    colliding[30] ^= 1;

    assertThat(
            BlockCorrector.correctBlock(
                PAGE_ID, earlier, PageTable.computeChecksum(PAGE_ID, colliding)))
        .isNull();
  }

  @Test
  void reportsLossOfPageWithThreeDamagedBytes() throws IOException {
    writeRecords(CHECKPOINT_ALWAYS_BYTES);
    damageValue("rows.db");
    TestFiles.flipBitsOfText(directory.resolve("rows.db"), NEIGHBOR_VALUE.toStringUtf8());
    TestFiles.flipBitsOfText(directory.resolve("rows.db"), "intact value");

    try (SqliteStorage storage = openStorage(CHECKPOINT_NEVER_BYTES)) {
      assertThat(storage.get(DAMAGED_KEY)).isNull();
      assertThat(storage.get(Storage.LOST_RANGE_PREFIX.concat(copyFromUtf8("r"))))
          .isEqualTo(copyFromUtf8("s"));
    }
  }

  /** The redo log still has the deletion of the first report, whose range has the same start. */
  @Test
  void reportsSecondLossOfFirstBlockBeforeCheckpoint() throws IOException {
    List<ByteString> keys = new ArrayList<>();
    try (SqliteStorage storage = openStorage(CHECKPOINT_ALWAYS_BYTES)) {
      for (int index = 0; index < 200; index++) {
        keys.add(copyFromUtf8("record " + (100 + index)));
        storage.put(keys.get(index), copyFromUtf8(("value " + (100 + index) + ";").repeat(10)));
      }
      syncStorage(storage);
    }

    for (int lossCount = 0; lossCount < 3; lossCount++) {
      TestFiles.flipBitsOfText(
          directory.resolve("rows.db"), keys.get(0).toStringUtf8().replace("record", "value"));

      try (SqliteStorage storage = openStorage(CHECKPOINT_NEVER_BYTES)) {
        List<ByteString> lostKeys = keys.stream().filter(key -> storage.get(key) == null).toList();
        Map<ByteString, ByteString> reports = new HashMap<>();
        storage.scan(
            Storage.LOST_RANGE_PREFIX,
            BlockPage.KEY_LIMIT,
            (key, end) -> reports.put(key, end) == null);
        assertThat(lostKeys).isNotEmpty();
        assertThat(reports).as("reports after %s earlier losses", lossCount).hasSize(1);
        reports.forEach(
            (key, end) -> {
              assertThat(lostKeys)
                  .extracting(ByteString::toStringUtf8)
                  .allSatisfy(
                      lostKey ->
                          assertThat(lostKey)
                              .isGreaterThan(
                                  key.substring(Storage.LOST_RANGE_PREFIX.size()).toStringUtf8())
                              .isLessThan(end.toStringUtf8()));
              storage.delete(key);
            });
        syncStorage(storage);
        keys.removeAll(lostKeys);
      }
    }
  }

  @Test
  void keepsRecordOfIntactPage() throws IOException {
    writeRecords(CHECKPOINT_ALWAYS_BYTES);

    assertRecordsAreIntact();
  }

  @Test
  void detectsDamagedLastBatchAfterShutdown() throws IOException {
    writeRecords(CHECKPOINT_NEVER_BYTES);
    damageValue("redo-*.log");

    try (SqliteStorage storage = openStorage(CHECKPOINT_NEVER_BYTES)) {
      assertThat(storage.isRolledBack()).isTrue();
    }
  }

  private void assertRecordsAreIntact() throws IOException {
    try (SqliteStorage storage = openStorage(CHECKPOINT_NEVER_BYTES)) {
      Map<ByteString, ByteString> entries = new HashMap<>();
      storage.scan(
          ByteString.EMPTY, BlockPage.KEY_LIMIT, (key, value) -> entries.put(key, value) == null);

      assertThat(entries)
          .isEqualTo(Map.of(DAMAGED_KEY, DAMAGED_VALUE, NEIGHBOR_KEY, NEIGHBOR_VALUE));
      assertThat(storage.isRolledBack()).isFalse();
    }
  }

  private static byte[] encodeBlock() throws IOException {
    BlockPage.Cell cell =
        new BlockPage.Cell(DAMAGED_KEY.toByteArray(), DAMAGED_VALUE.size(), DAMAGED_VALUE);
    return BlockPage.encodeBlock(
        new byte[] {'r'}, new byte[] {'s'}, List.of(cell), /* freeBytes= */ 0);
  }

  private void writeRecords(long checkpointBytes) throws IOException {
    try (SqliteStorage storage = openStorage(checkpointBytes)) {
      storage.put(DAMAGED_KEY, DAMAGED_VALUE);
      storage.put(NEIGHBOR_KEY, NEIGHBOR_VALUE);
      syncStorage(storage);
    }
  }

  private void syncStorage(SqliteStorage storage) {
    storage.sync(() -> {});
    loop.waitUntil(() -> storage.getBacklogBytes() == 0 && !storage.isCheckpointing());
  }

  /** Rewrites the blocks as format 2 has them. */
  private void removeFingerprints() throws IOException {
    Path file = directory.resolve("rows.db");
    try (SqliteEngine.Connection connection = new JdbcSqliteEngine().openDatabase(file)) {
      PageTable pages = new PageTable(connection);
      int[] checksums = pages.readChecksums();
      PageAllocator allocator = new PageAllocator(pages, file, checksums);
      for (int pageId = 0; pageId < checksums.length; pageId++) {
        if (checksums[pageId] != 0) {
          byte[] page = allocator.takePage(pageId);
          Arrays.fill(page, page.length - Long.BYTES, page.length, (byte) 0);
          allocator.writePage(page);
        }
      }
      long digest = PageTable.computeDigest(allocator.finishPages());
      long sequence = Checkpoint.readRow(connection, file).sequence();
      new Checkpoint(RowTable.COMPATIBLE_FORMAT_VERSION, sequence, digest).writeRow(connection);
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
