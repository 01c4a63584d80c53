package org.quorate.node.storage;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quorate.node.storage.StorageContract.createModel;
import static org.quorate.node.storage.StorageContract.readAllEntries;
import static org.quorate.node.storage.StorageContract.writeRandomEntries;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.node.storage.SqliteEngine.Connection;
import org.quorate.protocol.files.DurableFiles;
import org.quorate.protocol.runtime.CorruptStoreException;
import org.quorate.protocol.runtime.Storage;

/** Damages the files of a stopped store. {@code -Dquorate.flipCount=N} runs more flips per file. */
@Tag("slow")
class StoreCorruptionTest {
  private static final int FLIP_COUNT = Integer.getInteger("quorate.flipCount", 120);
  private static final int PAGE_BYTES = 4096;
  private static final ByteString PROBE_KEY = copyFromUtf8("probe");
  private static final ByteString PROBE_VALUE = copyFromUtf8("a distinctive value");
  private static final Map<ByteString, ByteString> EXPECTED = createModel();

  private enum Result {
    INTACT,
    RANGES_LOST,
    CORRUPT,
    ROLLED_BACK
  }

  /**
   * Holds "closed", a store with checkpointed rows and a redo log, and "killed", whose last
   * checkpoint is in the WAL.
   */
  @TempDir private static Path images;

  private final ManualLoop loop = new ManualLoop();
  private Path directory;

  @BeforeAll
  static void createImages() throws IOException {
    Random random = new Random(6);
    ManualLoop loop = new ManualLoop();
    Path live = images.resolve("live");
    // The first store checkpoints at every batch, and the second leaves its writes in the log.
    try (SqliteStorage storage = openStorage(live, 1, loop)) {
      storage.put(PROBE_KEY, PROBE_VALUE);
      EXPECTED.put(PROBE_KEY, PROBE_VALUE);
      writeBatches(storage, loop, random, 20);
      TestFiles.copyDirectory(live, images.resolve("closed"));
    }
    try (SqliteStorage storage = openStorage(images.resolve("closed"), 1 << 20, loop)) {
      writeBatches(storage, loop, random, 5);
    }
    Path running = images.resolve("running");
    TestFiles.copyDirectory(images.resolve("closed"), running);
    FaultyEngine engine = new FaultyEngine();
    try (SqliteStorage storage =
        SqliteStorage.open(
            running, new StoreOptions(engine, 1 << 20, Long.MAX_VALUE), loop, loop)) {
      engine.beforeWalFlush = () -> TestFiles.copyDirectory(running, images.resolve("killed"));
      storage.put(PROBE_KEY, PROBE_VALUE);
      storage.sync(() -> {});
      loop.waitUntil(() -> storage.getBacklogBytes() == 0);
      loop.advanceTimers(Duration.ofSeconds(10));
      loop.waitUntil(storage::isCheckpointing);
      loop.waitUntil(() -> !storage.isCheckpointing());
      engine.beforeWalFlush = () -> {};
    }
  }

  @BeforeEach
  void chooseDirectory(@TempDir Path temporaryDirectory) {
    directory = temporaryDirectory.resolve("store");
  }

  @ParameterizedTest
  @CsvSource({"closed, rows.db", "closed, redo-*.log", "killed, rows.db-wal"})
  void flippedByteIsDetectedOrHarmless(String image, String glob) throws IOException {
    Random random = new Random(7);
    Path original = TestFiles.findFile(images.resolve(image), glob);
    Path fileName = original.getFileName();
    int size = (int) Files.size(original);
    Map<Result, Integer> resultCounts = new EnumMap<>(Result.class);
    for (int index = 0; index < FLIP_COUNT; index++) {
      // Most flips aim at the file header, the schema and the page headers, which have no checksum.
      int offset =
          switch (index % 4) {
            case 0 -> random.nextInt(size);
            case 1 -> random.nextBoolean() ? random.nextInt(120) : PAGE_BYTES - random.nextInt(500);
            default -> random.nextInt(size / PAGE_BYTES) * PAGE_BYTES + random.nextInt(24);
          };
      int mask = random.nextBoolean() ? 1 << random.nextInt(8) : 1 + random.nextInt(255);
      restoreImage(image);
      TestFiles.flipBits(directory.resolve(fileName), offset, mask);
      resultCounts.merge(verifyStore("offset " + offset + ", mask " + mask), 1, Integer::sum);
    }

    System.out.println(fileName + ": " + resultCounts);
    if (image.equals("killed")) {
      // The redo log outlives the WAL, and restores what SQLite discards.
      assertThat(resultCounts).containsOnlyKeys(Result.INTACT);
    } else {
      assertThat(resultCounts.getOrDefault(Result.INTACT, 0)).isLessThan(FLIP_COUNT);
    }
  }

  @Test
  void damagedWriteVersionIsDetected() throws IOException {
    restoreImage();
    TestFiles.flipBits(directory.resolve("rows.db"), /* offset= */ 18, /* mask= */ 16);

    assertThat(verifyStore("write version")).isEqualTo(Result.CORRUPT);
  }

  @Test
  void undamagedImageIsIntact() throws IOException {
    restoreImage();

    assertThat(verifyStore("undamaged")).isEqualTo(Result.INTACT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          RANGES_LOST | DELETE FROM pages WHERE id = 5
          RANGES_LOST | UPDATE pages SET data = (SELECT data FROM pages WHERE id = 4) WHERE id = 5
          RANGES_LOST | DELETE FROM pages
          CORRUPT     | DELETE FROM checksums
          """)
  void changedRowIsDetected(Result expected, String sql) throws IOException {
    restoreImage();
    executeStatement(sql);

    assertThat(verifyStore(sql)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"rows.db, true", "rows.db, false", "redo-*.log, true", "redo-*.log, false"})
  void missingOrEmptyFileIsDetectedWithoutTheSequenceFile(String glob, boolean isDeleted)
      throws IOException {
    restoreImage();
    Files.delete(directory.resolve("sequence"));
    Path file = Files.write(TestFiles.findFile(directory, glob), new byte[0]);
    if (isDeleted) {
      Files.delete(file);
    }

    assertThat(verifyStore(glob)).isEqualTo(Result.ROLLED_BACK);
  }

  @Test
  void damagedBatchBeforeTheLastIsDetectedWithoutTheSequenceFile() throws IOException {
    restoreImage();
    Files.delete(directory.resolve("sequence"));
    TestFiles.flipBits(
        TestFiles.findFile(directory, "redo-*.log"), /* offset= */ 100, /* mask= */ 1);

    assertThat(verifyStore("first batch")).isEqualTo(Result.ROLLED_BACK);
  }

  /** The log equals that of a store whose last batch was torn by a power loss. */
  @Test
  void damagedLastBatchIsDetectedWithoutTheSequenceFile() throws IOException {
    ByteString key = copyFromUtf8("last key");
    try (SqliteStorage storage = openStorage(directory, 1 << 20, loop)) {
      for (String name : List.of("first", "second", "last")) {
        storage.put(copyFromUtf8(name + " key"), copyFromUtf8(name + " value"));
        storage.sync(() -> {});
        loop.waitUntil(() -> storage.getBacklogBytes() == 0);
      }
    }
    TestFiles.flipBits(directory.resolve("sequence"), /* offset= */ 0, /* mask= */ 1);
    TestFiles.flipBitsOfText(TestFiles.findFile(directory, "redo-*.log"), "last value");

    try (SqliteStorage storage = openStorage(directory, 1 << 20, loop)) {
      assertThat(storage.get(key)).isNull();
      assertThat(storage.isSuspect()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"robe", "a distinctive value"})
  void keyOrValueDamagedAfterOpeningIsNeverServedOrReportedAbsent(String text) throws IOException {
    restoreImage();

    try (SqliteStorage storage = openStorage(directory, 1 << 20, loop)) {
      TestFiles.flipBitsOfText(directory.resolve("rows.db"), text);

      assertThatThrownBy(() -> storage.get(PROBE_KEY)).isInstanceOf(CorruptStoreException.class);
      assertThatThrownBy(() -> readAllEntries(storage)).isInstanceOf(CorruptStoreException.class);
    }
  }

  @Test
  void pageThatRevertsAfterOpeningIsNeverServed() throws IOException {
    restoreImage();
    executeStatement("CREATE TABLE earlier AS SELECT * FROM pages");

    try (SqliteStorage storage = openStorage(directory, 1, loop)) {
      storage.put(copyFromUtf8("probe 2"), PROBE_VALUE);
      storage.sync(() -> {});
      loop.waitUntil(() -> storage.getBacklogBytes() == 0 && !storage.isCheckpointing());
      executeStatement("INSERT OR REPLACE INTO pages SELECT * FROM earlier");
      try (Connection connection =
          new JdbcSqliteEngine().openDatabase(directory.resolve("rows.db"))) {
        assertThat(Database.queryLong(connection, "PRAGMA wal_checkpoint(TRUNCATE)")).isZero();
      }

      assertThatThrownBy(() -> storage.get(copyFromUtf8("probe 2")))
          .isInstanceOf(CorruptStoreException.class);
    }
  }

  @Test
  void scrubFindsDamageThatNoReadMeets() throws IOException {
    restoreImage();

    try (SqliteStorage storage = openStorage(directory, 1, loop)) {
      storage.put(PROBE_KEY, PROBE_VALUE);
      storage.sync(() -> {});
      loop.waitUntil(() -> storage.getBacklogBytes() == 0 && !storage.isCheckpointing());
      executeStatement("DELETE FROM pages WHERE id = 5");
      loop.advanceTimers(Duration.ofMinutes(1));

      assertThatThrownBy(() -> loop.waitUntil(() -> false))
          .isInstanceOf(CorruptStoreException.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"rows.db, true", "rows.db, false", "redo-*.log, true", "redo-*.log, false"})
  void writeIsNotAcknowledgedAfterOpenFileIsDeletedOrTruncated(String glob, boolean isDeleted)
      throws IOException {
    try (SqliteStorage storage = openStorage(directory, 1 << 20, loop)) {
      storage.put(PROBE_KEY, PROBE_VALUE);
      storage.sync(() -> {});
      loop.waitUntil(() -> storage.getBacklogBytes() == 0);
      Path file = Files.write(TestFiles.findFile(directory, glob), new byte[0]);
      if (isDeleted) {
        Files.delete(file);
      }
      boolean[] isSynced = {false};
      storage.delete(PROBE_KEY);
      storage.sync(() -> isSynced[0] = true);

      assertThatThrownBy(() -> loop.waitUntil(() -> isSynced[0]))
          .isInstanceOf(CorruptStoreException.class);
    }
  }

  @Test
  void genericSqliteErrorIsNoDamage() throws IOException {
    restoreImage("closed");

    assertThatThrownBy(() -> executeStatement("COMMIT"))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("no transaction is active");
  }

  private void executeStatement(String sql) throws IOException {
    try (Connection connection =
        new JdbcSqliteEngine().openDatabase(directory.resolve("rows.db"))) {
      connection.execute(sql);
    }
  }

  /** Fails unless the store reports damage, or serves the expected data and accepts writes. */
  private Result verifyStore(String description) {
    try (SqliteStorage storage = openStorage(directory, 1, loop)) {
      if (storage.isRolledBack()) {
        return Result.ROLLED_BACK;
      }
      NavigableMap<ByteString, ByteString> expected = createModel();
      expected.putAll(EXPECTED);
      Map<ByteString, ByteString> actual = readAllEntries(storage);
      Result[] result = {Result.INTACT};
      ByteString prefix = Storage.LOST_RANGE_PREFIX;
      storage.scan(
          prefix,
          BlockPage.KEY_LIMIT,
          (key, end) -> {
            result[0] = Result.RANGES_LOST;
            // The redo log restores the keys that it has.
            expected.subMap(key.substring(prefix.size()), end).keySet().retainAll(actual.keySet());
            return true;
          });
      assertThat(actual.equals(expected)).as(description).isTrue();
      expected.forEach(
          (key, value) -> assertThat(storage.get(key)).as(description).isEqualTo(value));
      storage.put(PROBE_KEY, PROBE_VALUE);
      storage.sync(() -> {});
      loop.waitUntil(
          () ->
              !storage.getWarnings().isEmpty()
                  || (storage.getBacklogBytes() == 0 && !storage.isCheckpointing()));
      assertThat(storage.getWarnings()).as(description).isEmpty();
      return result[0];
    } catch (CorruptStoreException exception) {
      return Result.CORRUPT;
    } catch (IOException exception) {
      throw new AssertionError(description + " was not reported as corruption", exception);
    }
  }

  private void restoreImage() throws IOException {
    restoreImage("closed");
  }

  private void restoreImage(String image) throws IOException {
    DurableFiles.deleteDirectory(directory);
    TestFiles.copyDirectory(images.resolve(image), directory);
  }

  private static void writeBatches(
      SqliteStorage storage, ManualLoop loop, Random random, int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      writeRandomEntries(random, 40, storage, EXPECTED);
      storage.sync(() -> {});
      loop.waitUntil(() -> storage.getBacklogBytes() == 0 && !storage.isCheckpointing());
    }
  }

  private static SqliteStorage openStorage(Path directory, long checkpointBytes, ManualLoop loop)
      throws IOException {
    StoreOptions options =
        new StoreOptions(new JdbcSqliteEngine(), checkpointBytes, Long.MAX_VALUE);
    return SqliteStorage.open(directory, options, loop, loop);
  }
}
