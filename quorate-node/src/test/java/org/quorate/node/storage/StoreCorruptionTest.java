package org.quorate.node.storage;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quorate.node.storage.StorageContract.createModel;
import static org.quorate.node.storage.StorageContract.readAllEntries;
import static org.quorate.node.storage.StorageContract.writeRandomEntries;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.node.storage.SqliteEngine.Connection;
import org.quorate.protocol.files.DurableFiles;
import org.quorate.protocol.runtime.CorruptStoreException;

/** Damages the files of a stopped store. {@code -Dquorate.flipCount=N} runs more flips per file. */
class StoreCorruptionTest {
  private static final int FLIP_COUNT = Integer.getInteger("quorate.flipCount", 120);
  private static final int PAGE_BYTES = 4096;
  private static final ByteString PROBE_KEY = copyFromUtf8("probe");
  private static final ByteString PROBE_VALUE = copyFromUtf8("a distinctive value");
  private static final Map<ByteString, ByteString> EXPECTED = createModel();

  private enum Result {
    INTACT,
    CORRUPT,
    ROLLED_BACK
  }

  /** Holds "closed", a store after a clean shutdown, and "killed", one whose WAL files remain. */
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
      TestFiles.copyDirectory(images.resolve("closed"), images.resolve("killed"));
    }
  }

  @BeforeEach
  void chooseDirectory(@TempDir Path temporaryDirectory) {
    directory = temporaryDirectory.resolve("store");
  }

  @ParameterizedTest
  @CsvSource({"closed, rows.db", "closed, redo.db", "killed, rows.db-wal", "killed, redo.db-wal"})
  void flippedByteIsDetectedOrHarmless(String image, String fileName) throws IOException {
    Random random = new Random(7);
    int size = (int) Files.size(images.resolve(image).resolve(fileName));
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
    assertThat(resultCounts.getOrDefault(Result.INTACT, 0)).isLessThan(FLIP_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rows.db", "redo.db"})
  void damagedWriteVersionIsDetected(String fileName) throws IOException {
    restoreImage("closed");
    TestFiles.flipBits(directory.resolve(fileName), /* offset= */ 18, /* mask= */ 16);

    assertThat(verifyStore(fileName)).isEqualTo(Result.CORRUPT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"closed", "killed"})
  void undamagedImageIsIntact(String image) throws IOException {
    restoreImage(image);

    assertThat(verifyStore(image)).isEqualTo(Result.INTACT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          rows.db | CORRUPT     | DELETE FROM entries WHERE key = (SELECT max(key) FROM entries)
          rows.db | CORRUPT     | DELETE FROM large_values
          redo.db | CORRUPT     | DELETE FROM segments WHERE sequence = (SELECT max(sequence) - 1 FROM segments)
          redo.db | CORRUPT     | DELETE FROM segments
          redo.db | ROLLED_BACK | DELETE FROM segments WHERE sequence = (SELECT max(sequence) FROM segments)
          """)
  void deletedRowIsDetected(String fileName, Result expected, String sql) throws IOException {
    restoreImage("closed");
    try (Connection connection = new JdbcSqliteEngine().openDatabase(directory.resolve(fileName))) {
      connection.execute(sql);
    }

    assertThat(verifyStore(sql)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rows.db", "redo.db"})
  void missingDatabaseIsDetected(String fileName) throws IOException {
    restoreImage("closed");
    Files.delete(directory.resolve(fileName));

    assertThat(verifyStore(fileName)).isEqualTo(Result.CORRUPT);
  }

  @Test
  void rowDamagedAfterOpeningIsNeverServed() throws IOException {
    restoreImage("closed");
    Path file = directory.resolve("rows.db");
    String content = Files.readString(file, ISO_8859_1);
    String value = PROBE_VALUE.toStringUtf8();
    try (SqliteStorage storage = openStorage(directory, 1 << 20, loop)) {
      // Unused space may hold stale copies of the row.
      for (int offset = content.indexOf(value);
          offset >= 0;
          offset = content.indexOf(value, offset + 1)) {
        TestFiles.flipBits(file, offset, 1);
      }

      assertThatThrownBy(() -> storage.get(PROBE_KEY)).isInstanceOf(CorruptStoreException.class);
      assertThatThrownBy(() -> readAllEntries(storage)).isInstanceOf(CorruptStoreException.class);
    }
  }

  /** Fails unless the store reports damage, or serves the expected data and accepts writes. */
  private Result verifyStore(String description) {
    try (SqliteStorage storage = openStorage(directory, 1, loop)) {
      if (storage.isRolledBack()) {
        return Result.ROLLED_BACK;
      }
      assertThat(readAllEntries(storage).equals(EXPECTED)).as(description).isTrue();
      EXPECTED.forEach(
          (key, value) -> assertThat(storage.get(key)).as(description).isEqualTo(value));
      storage.put(PROBE_KEY, PROBE_VALUE);
      storage.sync(() -> {});
      loop.waitUntil(
          () ->
              !storage.getWarnings().isEmpty()
                  || (storage.getBacklogBytes() == 0 && !storage.isCheckpointing()));
      assertThat(storage.getWarnings()).as(description).isEmpty();
      return Result.INTACT;
    } catch (CorruptStoreException exception) {
      return Result.CORRUPT;
    } catch (IOException exception) {
      throw new AssertionError(description + " was not reported as corruption", exception);
    }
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
