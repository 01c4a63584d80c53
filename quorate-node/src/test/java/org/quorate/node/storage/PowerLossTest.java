package org.quorate.node.storage;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.files.DurableFiles;

/** Cuts the power around the syncs of two batches. A file keeps the content of its last sync. */
class PowerLossTest {
  private static final ByteString KEY = copyFromUtf8("key");
  private static final String FIRST_VALUE = "the first value";
  private static final String LAST_VALUE = "the last value";
  private static final String LOG_NAME = "redo-1.log";
  private static final int SECTOR_BYTES = 512;
  private static final StoreOptions OPTIONS =
      new StoreOptions(new JdbcSqliteEngine(), /* checkpointBytes= */ 1 << 20, Long.MAX_VALUE);

  private final ManualLoop loop = new ManualLoop();
  private final Map<String, byte[]> syncedFiles = new HashMap<>();

  /** The states that the disk may have after the first acknowledgement and before the last. */
  private final List<Map<String, byte[]>> interruptedStates = new ArrayList<>();

  /** The state of the disk at the first acknowledgement. */
  private Map<String, byte[]> previousState;

  private Map<String, byte[]> acknowledgedState;
  @TempDir private Path root;

  @BeforeEach
  void writeSmallBatches() throws IOException {
    writeBatches(LAST_VALUE);
  }

  private void writeBatches(String lastValue) throws IOException {
    DurableFiles.deleteDirectory(root.resolve("live"));
    syncedFiles.clear();
    syncedFiles.put(SequenceFile.FILE_NAME, new byte[0]);
    try (SqliteStorage storage =
        SqliteStorage.open(
            root.resolve("live"),
            OPTIONS,
            loop,
            loop,
            this::recordSync,
            UnreadableBlocks.Reader.DEFAULT,
            () -> {})) {
      for (String value : List.of(FIRST_VALUE, lastValue)) {
        interruptedStates.clear();
        previousState = acknowledgedState;
        acknowledgedState = null;
        storage.put(KEY, copyFromUtf8(value));
        storage.sync(() -> acknowledgedState = new HashMap<>(syncedFiles));
        loop.waitUntil(() -> acknowledgedState != null);
      }
    }
  }

  @Test
  void keepsAcknowledgedBatch() throws IOException {
    try (SqliteStorage storage = openState(acknowledgedState)) {
      assertThat(storage.isRolledBack()).isFalse();
      assertThat(storage.get(KEY)).isEqualTo(copyFromUtf8(LAST_VALUE));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"flipped", "zeroed", "truncated"})
  void detectsDamagedLastBatchAfterPowerLoss(String damage) throws IOException {
    byte[] log = acknowledgedState.get(LOG_NAME);
    int batchOffset = findText(log, FIRST_VALUE) + FIRST_VALUE.length();
    switch (damage) {
      case "flipped" -> log[findText(log, LAST_VALUE)] ^= 1;
      case "zeroed" -> Arrays.fill(log, batchOffset, log.length, (byte) 0);
      default -> acknowledgedState.put(LOG_NAME, Arrays.copyOf(log, batchOffset));
    }

    try (SqliteStorage storage = openState(acknowledgedState)) {
      assertThat(storage.isRolledBack()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"flipped", "zeroed", "truncated"})
  void reportsDamageAtEveryOffset(String damage) throws IOException {
    byte[] intactLog = acknowledgedState.get(LOG_NAME);
    int endOffset = findText(intactLog, LAST_VALUE) + LAST_VALUE.length();

    for (int offset = 0; offset < endOffset; offset++) {
      byte[] log = intactLog.clone();
      switch (damage) {
        case "flipped" -> log[offset] ^= (byte) 0x80;
        case "zeroed" -> Arrays.fill(log, offset, log.length, (byte) 0);
        default -> log = Arrays.copyOf(log, offset);
      }
      acknowledgedState.put(LOG_NAME, log);

      try (SqliteStorage storage = openState(acknowledgedState)) {
        assertThat(storage.isRolledBack()).as("offset %s", offset).isTrue();
      }
    }
  }

  @Test
  void detectsOlderLogAfterPowerLoss() throws IOException {
    acknowledgedState.put(LOG_NAME, previousState.get(LOG_NAME));

    try (SqliteStorage storage = openState(acknowledgedState)) {
      assertThat(storage.get(KEY)).isEqualTo(copyFromUtf8(FIRST_VALUE));
      assertThat(storage.isRolledBack()).isTrue();
    }
  }

  /** Like {@code rsync -c --inplace}, {@link #openState} gives each file the current time. */
  @Test
  void suspectsRestoredBackupThatWasMadeAfterPowerLoss() throws IOException {
    loop.runFor(Duration.ofMillis(1_100));

    try (SqliteStorage storage = openState(acknowledgedState)) {
      assertThat(storage.isSuspect()).isTrue();
    }
  }

  /** The last batch is not acknowledged, and is the only one in the log's sectors 1 and 2. */
  @ParameterizedTest
  @CsvSource({"redo-1.log, 1", "redo-1.log, 2", "sequence, 0"})
  void reportsNoRollbackAfterGarbageInTornSector(String fileName, int sectorIndex)
      throws IOException {
    String lastValue = "x".repeat(2 * SECTOR_BYTES);
    writeBatches(lastValue);
    Map<String, byte[]> state = new HashMap<>(previousState);
    state.put(LOG_NAME, acknowledgedState.get(LOG_NAME));
    byte[] content = state.get(fileName);
    byte[] garbage = new byte[Math.min(SECTOR_BYTES, content.length)];
    new Random(1).nextBytes(garbage);
    System.arraycopy(garbage, 0, content, sectorIndex * SECTOR_BYTES, garbage.length);

    try (SqliteStorage storage = openState(state)) {
      assertThat(storage.isRolledBack()).isFalse();
      assertThat(storage.get(KEY).toStringUtf8())
          .isEqualTo(fileName.equals(LOG_NAME) ? FIRST_VALUE : lastValue);
    }
  }

  /** A false report would make a network need an operator after an ordinary power cut. */
  @Test
  void reportsNoRollbackAfterTornWrite() throws IOException {
    assertThat(interruptedStates).isNotEmpty();
    for (Map<String, byte[]> state : interruptedStates) {
      try (SqliteStorage storage = openState(state)) {
        assertThat(storage.isRolledBack()).isFalse();
        assertThat(storage.get(KEY).toStringUtf8()).isIn(FIRST_VALUE, LAST_VALUE);
      }
    }
  }

  /** Records each prefix of the pending write to the file of {@code channel}, and then its sync. */
  private void recordSync(FileChannel channel) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate((int) channel.size());
    channel.read(buffer, 0);
    byte[] content = buffer.array();
    Path sequenceFile = root.resolve("live").resolve(SequenceFile.FILE_NAME);
    byte[] writtenSequence = Files.readAllBytes(sequenceFile);
    String name = Arrays.equals(content, writtenSequence) ? SequenceFile.FILE_NAME : LOG_NAME;
    byte[] torn = Arrays.copyOf(syncedFiles.getOrDefault(name, content), content.length);
    for (int index = 0; index < content.length; index++) {
      if (torn[index] != content[index]) {
        torn[index] = content[index];
        Map<String, byte[]> state = new HashMap<>(syncedFiles);
        // The kernel may write back the sequence number before its sync.
        state.put(SequenceFile.FILE_NAME, writtenSequence);
        state.put(name, torn.clone());
        interruptedStates.add(state);
      }
    }
    syncedFiles.put(name, content);
  }

  private SqliteStorage openState(Map<String, byte[]> contentsByName) throws IOException {
    Path directory = root.resolve("restarted");
    DurableFiles.deleteDirectory(directory);
    TestFiles.copyDirectory(root.resolve("live"), directory);
    for (Map.Entry<String, byte[]> file : contentsByName.entrySet()) {
      Files.write(directory.resolve(file.getKey()), file.getValue());
    }
    return SqliteStorage.open(directory, OPTIONS, loop, loop);
  }

  private static int findText(byte[] content, String text) {
    return new String(content, ISO_8859_1).indexOf(text);
  }
}
