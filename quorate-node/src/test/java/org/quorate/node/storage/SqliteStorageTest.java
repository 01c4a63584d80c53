package org.quorate.node.storage;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.node.storage.SqliteEngine.Connection;
import org.quorate.protocol.runtime.KeyRange;
import org.quorate.protocol.wire.StoredRows;

@Tag("slow")
class SqliteStorageTest extends SqliteStorageContract {
  private final FaultyEngine engine = new FaultyEngine();
  private final Random random = new Random(5);
  private final Map<ByteString, ByteString> model = createModel();
  private Path directory;

  @BeforeEach
  void openEmptyStorage(@TempDir Path temporaryDirectory) {
    directory = temporaryDirectory.resolve("store ?a=b#%20");
    openStorage(directory, engine);
  }

  @ParameterizedTest
  @ValueSource(strings = {"redo.log", "rows.db"})
  void fullDatabaseWithholdsCallbacksUntilSpaceReturns(String fileName) {
    engine.fullFileName = fileName;
    List<Integer> syncedIndexes = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      int taskIndex = index;
      writeRandomEntries(random, 100, getStorage(), model);
      getStorage().sync(() -> syncedIndexes.add(taskIndex));
      loop.runFor(Duration.ofMillis(5));
    }
    waitUntil(() -> !getStorage().getWarnings().isEmpty());
    loop.runFor(Duration.ofMillis(200));

    assertThat(syncedIndexes).hasSizeLessThan(30);
    assertThat(getStorage().getBacklogBytes()).isPositive();
    assertThat(getStorage().getWarnings().get(0)).contains(fileName, "disk is full");
    assertThat(readAllEntries(getStorage())).isEqualTo(model);

    engine.fullFileName = "";
    waitUntil(() -> syncedIndexes.size() == 30 && getStorage().getWarnings().isEmpty());
    assertThat(getStorage().getBacklogBytes()).isZero();
    crashAndReopen();
    assertThat(syncedIndexes).isSorted();
    assertThat(readAllEntries(getStorage())).isEqualTo(model);
  }

  @Test
  void preloadedScanAndRangeDeleteReadNoPageOnEventLoop() {
    writeAndWait(storage -> writeRandomEntries(random, 1000, storage, model));
    waitUntil(() -> !getStorage().isCheckpointing());
    crashAndReopen();
    engine.pageReaders.clear();
    KeyRange range = new KeyRange(ByteString.EMPTY, END_KEY);
    Map<ByteString, ByteString> scanned = createModel();

    getStorage()
        .preloadRanges(
            List.of(range),
            Long.MAX_VALUE,
            () -> {
              // From here on, every read of a page fails.
              truncateRowsFile();
              scanned.putAll(readAllEntries(getStorage()));
            });
    waitUntil(() -> !scanned.isEmpty());
    getStorage().replaceRange(range, StoredRows.getDefaultInstance());

    assertThat(scanned).isEqualTo(model);
    assertThat(readAllEntries(getStorage())).isEmpty();
    assertThat(engine.pageReaders).doesNotContain(Thread.currentThread());
  }

  /** The interrupt closes the channel, so that every read fails, as that of a bad sector does. */
  @Test
  void reportsUnreadableInteriorPageAsDamage() {
    engine.beforeWalFlush = () -> Thread.currentThread().interrupt();
    for (int index = 0; index < 3_000; index++) {
      model.put(copyFromUtf8("key " + index), createBytes(random, 1_000));
    }

    assertThatThrownBy(
            () -> {
              writeAndWait(storage -> model.forEach(storage::put));
              waitUntil(() -> !getStorage().isCheckpointing());
            })
        .isInstanceOf(DamagedFileException.class)
        .hasMessageContaining("rows.db");
  }

  /** The table has two levels of interior pages. */
  @Test
  void readsCheckpointedPagesWithoutQuery() {
    for (int index = 0; index < 3_000; index++) {
      model.put(copyFromUtf8("key " + index), createBytes(random, 1_000));
    }
    writeAndWait(storage -> model.forEach(storage::put));
    waitUntil(() -> !getStorage().isCheckpointing());

    for (int startCount = 0; startCount < 2; startCount++) {
      engine.pageReaders.clear();
      assertThat(readAllEntries(getStorage())).isEqualTo(model);
      assertThat(engine.pageReaders).isEmpty();
      crashAndReopen();
    }
  }

  @Test
  void readsProceedWhileCommitIsBlockedAndWaitingSyncsShareOneCommit() {
    writeAndWait(storage -> writeRandomEntries(random, 1000, storage, model));
    crashAndReopen();
    writeAndWait(storage -> writeRandomEntries(random, 1, storage, model));
    Semaphore commitPermits = new Semaphore(0);
    engine.logCommitPermits = commitPermits;
    int[] syncedCount = {0};
    for (int index = 0; index < 20; index++) {
      writeRandomEntries(random, 1, getStorage(), model);
      getStorage().sync(() -> syncedCount[0]++);
      waitUntil(commitPermits::hasQueuedThreads);
    }

    Map<ByteString, ByteString> entriesDuringCommit = readAllEntries(getStorage());
    int syncedCountDuringCommit = syncedCount[0];
    commitPermits.release(100);
    waitUntil(() -> syncedCount[0] == 20);

    assertThat(entriesDuringCommit).isEqualTo(model);
    assertThat(syncedCountDuringCommit).isZero();
    // Each of the two commits syncs the log and the sequence file.
    assertThat(commitPermits.availablePermits()).isEqualTo(96);
  }

  @Test
  void reportsDiskLimitUntilDeletionsFreeSpace() {
    openStorage(directory, new StoreOptions(engine, CHECKPOINT_BYTES, 100_000));
    writeAndWait(storage -> writeRandomEntries(random, 3000, storage, model));
    waitUntil(() -> getStorage().exceedsDiskLimit());
    assertThat(getStorage().getBacklogBytes()).isZero();
    assertThat(getStorage().getWarnings().get(0)).contains("disk limit of 100000 bytes");

    writeAndWait(storage -> model.keySet().forEach(storage::delete));

    waitUntil(() -> !getStorage().exceedsDiskLimit());
    assertThat(getStorage().getWarnings()).isEmpty();
  }

  @Test
  void unmeasuredBytesCoverPagesThatNextCheckpointAdds() {
    openStorage(directory, new StoreOptions(engine, /* diskLimitBytes= */ Long.MAX_VALUE));
    for (int index = 0; index < 100; index++) {
      getStorage().put(copyFromUtf8("key " + index), createBytes(random, 2_001));
    }
    long estimatedBytes = getStorage().getUnmeasuredBytes();
    assertThat(getStorage().getUsedBytes()).isZero();

    waitForTimedCheckpoint();

    assertThat(getStorage().getUsedBytes()).isBetween(100 * 4_096L, estimatedBytes);
    assertThat(getStorage().getUnmeasuredBytes()).isZero();
  }

  @Test
  void redoLogStaysBoundedWhenOneKeyIsOverwritten() throws IOException {
    for (int index = 0; index < 600; index++) {
      writeAndWait(storage -> storage.put(copyFromUtf8("key"), createBytes(random, 10_000)));
    }
    closeStorage();

    assertThat(TestFiles.readAllFiles(directory)).hasSizeLessThan(2_000_000);
  }

  @Test
  void refusesNewerFormatVersionWithoutCallingItCorrupt() throws IOException {
    closeStorage();
    long checksum = Database.computeChecksum(7, Longs.toByteArray(0), Longs.toByteArray(0));
    try (Connection connection = engine.openDatabase(directory.resolve("rows.db"))) {
      connection.execute(
          "UPDATE checkpoint SET format_version = 7, digest = 0, checksum = ?", checksum);
    }

    assertThatThrownBy(this::crashAndReopen)
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("has format version 7, but this release reads only versions up to 6");
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 4, 5})
  void raisesEarlierFormatVersionWhenItOpens(long version) throws IOException {
    closeStorage();
    Path file = directory.resolve("rows.db");
    try (Connection connection = engine.openDatabase(file)) {
      Checkpoint current = Checkpoint.readRow(connection, file);
      new Checkpoint(version, current.sequence(), current.digest()).writeRow(connection);
    }

    try (Closer resources = Closer.create()) {
      RowTable table =
          new RowTableOpener(
                  engine,
                  directory,
                  new UnreadableBlocks(directory, UnreadableBlocks.Reader.DEFAULT))
              .openTable(resources);

      assertThat(table.readCheckpoint().formatVersion()).isEqualTo(6);
    }
  }

  @Test
  void leavesNoNativeLibraryOnDisk() throws IOException {
    closeStorage();
    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files.map(file -> file.getFileName().toString()))
          .containsExactlyInAnyOrder("rows.db", "sequence");
    }
  }

  @Test
  void rewritesWriteAheadLogWithUnchangedContent() throws IOException {
    byte[] content = createBytes(random, 200_001).toByteArray();
    Path walFile = Files.write(directory.resolve("other.db-wal"), content);
    FileTime earlierTime = FileTime.fromMillis(0);
    Files.setLastModifiedTime(walFile, earlierTime);

    Database.rewriteFile(walFile);

    assertThat(walFile).hasBinaryContent(content);
    assertThat(Files.getLastModifiedTime(walFile)).isGreaterThan(earlierTime);
  }

  @Test
  void idleStoreErasesDeletedAndReplacedValuesFromEveryFile() throws IOException {
    openStorage(directory, new StoreOptions(engine, Long.MAX_VALUE));
    for (int round = 0; round < 4; round++) {
      writeAndWait(
          storage -> {
            for (int index = 0; index < 2000; index++) {
              ByteString key = createBytes(random, 12);
              String text = random.nextInt(10) == 0 ? "retained" : "confidential";
              model.put(
                  key, copyFromUtf8(text.repeat(1 + random.nextInt(index % 50 == 0 ? 900 : 20))));
              storage.put(key, model.get(key));
            }
          });
      waitForTimedCheckpoint();
    }
    assertThat(TestFiles.readAllFiles(directory).contains("confidential")).isTrue();

    writeAndWait(
        storage ->
            model.forEach(
                (key, value) -> {
                  if (value.byteAt(0) == 'c' && random.nextInt(4) == 0) {
                    storage.put(key, ByteString.EMPTY);
                  } else if (value.byteAt(0) == 'c') {
                    storage.delete(key);
                  }
                }));
    waitForTimedCheckpoint();

    String content = TestFiles.readAllFiles(directory);
    assertThat(content.contains("retained")).isTrue();
    assertThat(content.indexOf("confid")).isEqualTo(-1);
  }

  @Test
  void repacksBlocksThatNoLongerChange() throws IOException {
    openStorage(directory, new StoreOptions(engine, /* diskLimitBytes= */ 1_120_000));
    for (int round = 0; round < 200; round++) {
      for (int index = 0; index < 50; index++) {
        getStorage().put(copyFromUtf8("a").concat(createBytes(random, 7)), createBytes(random, 92));
      }
      waitForTimedCheckpoint();
    }
    assertThat(getStorage().exceedsDiskLimit()).isTrue();

    for (int round = 0; round < 80; round++) {
      getStorage().put(copyFromUtf8("b"), createBytes(random, 8));
      waitForTimedCheckpoint();
    }

    assertThat(getStorage().getWarnings()).isEmpty();
    assertThat(readAllEntries(getStorage())).hasSize(10_001);
  }

  @Test
  void backlogOfSmallEntriesIsFullBeforeItExhaustsTheHeap() {
    engine.fullFileName = "redo.log";

    for (int index = 0; index < 100_000; index++) {
      getStorage().put(copyFromUtf8("key " + index), ByteString.EMPTY);
    }

    assertThat(getStorage().isBacklogged()).isTrue();
    assertThat(getStorage().isBacklogFull()).isTrue();
  }

  private void truncateRowsFile() {
    try {
      Files.write(directory.resolve("rows.db"), new byte[0]);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void waitForTimedCheckpoint() {
    loop.advanceTimers(Duration.ofSeconds(10));
    waitUntil(getStorage()::isCheckpointing);
    waitUntil(() -> !getStorage().isCheckpointing());
  }
}
