package org.quorate.node.storage;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quorate.node.storage.StorageContract.createModel;
import static org.quorate.node.storage.StorageContract.readAllEntries;
import static org.quorate.node.storage.StorageContract.writeRandomEntries;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.node.TestNodes;
import org.quorate.protocol.runtime.CorruptStoreException;

/** Reads fail with EIO, for a while or for good, and no byte of the store has changed. */
@EnabledOnOs(OS.LINUX)
class ReadErrorTest {
  private final Map<ByteString, ByteString> expected = createModel();
  private final ManualLoop loop = new ManualLoop();
  private final FaultyEngine engine = new FaultyEngine();
  private BiPredicate<Path, Long> isBlockFailing = (file, offset) -> false;
  private boolean isDeviceFailing;
  @TempDir private Path directory;
  @TempDir private Path sysfsDirectory;

  /** The first store checkpoints every batch, and the second leaves its batches in the log. */
  @BeforeEach
  void writeStore() throws IOException {
    Files.createDirectories(BlockDevices.findSysfsEntry(directory, sysfsDirectory));
    Random random = new Random(1);
    for (long checkpointBytes : new long[] {1, 1 << 20}) {
      try (SqliteStorage storage = openStorage(checkpointBytes)) {
        for (int index = 0; index < 5; index++) {
          writeRandomEntries(random, 40, storage, expected);
          storage.put(copyFromUtf8("key " + index), copyFromUtf8("value"));
          expected.put(copyFromUtf8("key " + index), copyFromUtf8("value"));
          storage.sync(() -> {});
          loop.waitUntil(() -> storage.getBacklogBytes() == 0 && !storage.isCheckpointing());
        }
      }
    }
  }

  @CartesianTest
  void randomReadErrorsDiscardNothing(
      @CartesianTest.Values(doubles = {0.02, 0.1, 0.5, 1}) double errorProbability,
      @CartesianTest.Values(strings = {"rows.db", ""}) String fileSuffix)
      throws IOException {
    Random random = new Random(2);
    engine.isQueryFailing = (sql, arguments) -> random.nextDouble() < errorProbability;
    isBlockFailing =
        (file, offset) ->
            file.toString().endsWith(fileSuffix) && random.nextDouble() < errorProbability;

    for (int startCount = 0; startCount < 50; startCount++) {
      try {
        openStorage(1 << 20).close();
      } catch (IOException | DamagedFileException exception) {
        assertThat(exception).hasMessageContaining(directory.toString());
      }
    }

    engine.isQueryFailing = (sql, arguments) -> false;
    isBlockFailing = (file, offset) -> false;
    verifyStoreIsIntact();
  }

  /** Each page works again after {@code errorCount} reads. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void burstOfReadErrorsDiscardsNothing(int errorCount) throws IOException {
    Multiset<List<Object>> readCounts = HashMultiset.create();
    engine.isQueryFailing =
        (sql, arguments) -> sql.contains("FROM pages") && readCounts.add(arguments, 1) < errorCount;

    try {
      openStorage(1 << 20).close();
    } catch (IOException exception) {
      assertThat(exception).hasMessageContaining(directory.toString());
    }

    engine.isQueryFailing = (sql, arguments) -> false;
    verifyStoreIsIntact();
  }

  /** The device fails every read, so the same uncached blocks fail in each pass. */
  @ParameterizedTest
  @ValueSource(strings = {"rows.db", "redo-*.log", "sequence"})
  void readOutageDiscardsNothing(String uncachedGlob) throws IOException {
    Path uncachedFile = TestFiles.findFile(directory, uncachedGlob);
    boolean isRowsFile = uncachedFile.endsWith("rows.db");
    isDeviceFailing = true;
    isBlockFailing = (file, offset) -> file.equals(uncachedFile) && (offset > 0 || !isRowsFile);
    engine.isQueryFailing =
        (sql, arguments) ->
            isRowsFile
                && sql.contains("FROM pages")
                && !arguments.contains(0L)
                && !Files.exists(directory.resolve("rebuilt.db"));

    assertThatThrownBy(() -> openStorage(1 << 20))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll(uncachedFile.toString(), "does not serve uncached reads");

    isDeviceFailing = false;
    isBlockFailing = (file, offset) -> false;
    engine.isQueryFailing = (sql, arguments) -> false;
    verifyStoreIsIntact();
  }

  @ParameterizedTest
  @ValueSource(strings = {"redo-*.log", "sequence"})
  void badSectorOfSmallFileIsDamage(String glob) throws IOException {
    Path badFile = TestFiles.findFile(directory, glob);
    isBlockFailing = (file, offset) -> file.equals(badFile) && offset == 0;

    try (SqliteStorage storage = openStorage(1 << 20)) {
      assertThat(storage.isRolledBack() || storage.isSuspect()).isTrue();
      assertThat(storage.get(copyFromUtf8("key 0"))).isEqualTo(copyFromUtf8("value"));
    }
  }

  /** The second layout is an encrypted volume on two devices. */
  @CartesianTest
  void outageOfOneOfSeveralDevicesDiscardsNothing(
      @CartesianTest.Values(strings = {"slaves", "slaves/dm-0/slaves"}) String deviceListPath,
      @CartesianTest.Values(strings = {"rows.db", "redo-*.log"}) String failingGlob)
      throws IOException {
    Path deviceList =
        BlockDevices.findSysfsEntry(directory, sysfsDirectory).resolve(deviceListPath);
    Files.createDirectories(deviceList.resolve("sda"));
    Files.createDirectories(deviceList.resolve("sdb"));
    Path failingFile = TestFiles.findFile(directory, failingGlob);
    isBlockFailing = (file, offset) -> file.equals(failingFile) && offset == 0;
    engine.isQueryFailing = (sql, arguments) -> failingFile.endsWith("rows.db");

    assertThatThrownBy(() -> openStorage(1 << 20).close())
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll(failingFile.toString(), "devices may be offline");

    isBlockFailing = (file, offset) -> false;
    engine.isQueryFailing = (sql, arguments) -> false;
    verifyStoreIsIntact();
  }

  /** Btrfs has no entry in sysfs, and an overlay or a covered mount hides its type. */
  @Test
  void readErrorOfVolumeWithoutSysfsEntryDiscardsNothing() throws IOException {
    Files.delete(BlockDevices.findSysfsEntry(directory, sysfsDirectory));
    Path failingFile = TestFiles.findFile(directory, "redo-*.log");
    isBlockFailing = (file, offset) -> file.equals(failingFile) && offset == 0;

    assertThatThrownBy(() -> openStorage(1 << 20).close())
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll(failingFile.toString(), "devices may be offline");

    isBlockFailing = (file, offset) -> false;
    verifyStoreIsIntact();
  }

  @Test
  void badSectorOfSchemaIsCorruption() {
    engine.isQueryFailing = (sql, arguments) -> true;
    isBlockFailing = (file, offset) -> file.endsWith("rows.db") && offset == 0;

    assertThatThrownBy(() -> openStorage(1 << 20))
        .isExactlyInstanceOf(CorruptStoreException.class)
        .hasMessageContaining("rows.db");
  }

  /** The checkpoint row is read once more after the table has been verified. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void nodeKeepsStoreAfterOneFailedRead(int failingReadNumber, @TempDir Path nodeDirectory)
      throws IOException {
    NodeConfig config = TestNodes.createConfig(nodeDirectory).setStorageEngine(engine).build();
    QuorateNode.createSingleNodeNetwork(config);
    AtomicInteger readCount = new AtomicInteger();
    engine.isQueryFailing =
        (sql, arguments) ->
            sql.contains("FROM checkpoint") && readCount.incrementAndGet() == failingReadNumber;

    try {
      QuorateNode.start(config).close();
    } catch (IOException exception) {
      assertThat(exception).hasMessageContaining("rows.db");
    }

    assertThat(readCount).hasValueGreaterThanOrEqualTo(failingReadNumber);
    assertThat(DataDirectory.hasDamagedData(nodeDirectory)).isFalse();
  }

  private void verifyStoreIsIntact() throws IOException {
    try (SqliteStorage storage = openStorage(1 << 20)) {
      assertThat(storage.isRolledBack() || storage.isSuspect()).isFalse();
      assertThat(readAllEntries(storage).equals(expected)).as("the entries are unchanged").isTrue();
    }
    assertThat(directory.resolve(RowTableOpener.DAMAGED_PAGES_NAME)).doesNotExist();
  }

  private SqliteStorage openStorage(long checkpointBytes) throws IOException {
    return SqliteStorage.open(
        directory,
        new StoreOptions(engine, checkpointBytes, Long.MAX_VALUE),
        loop,
        loop,
        RedoLog.Syncer.FDATASYNC,
        new UnreadableBlocks.Reader() {
          private Path evictedFile;

          @Override
          void readBlock(Path file, FileChannel channel, long offset) throws IOException {
            // A journal pins the first block in the cache.
            if (isBlockFailing.test(file, offset)
                || (isDeviceFailing && offset > 0 && file.equals(evictedFile))) {
              throw new IOException("Input/output error");
            }
          }

          @Override
          void evictFile(Path file) throws IOException {
            super.evictFile(file);
            evictedFile = file;
          }

          @Override
          Path getSysfsDirectory() {
            return sysfsDirectory;
          }
        },
        () -> {});
  }
}
