package org.quorate.node.storage;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A torn last batch does not count as a lost one. */
class RedoLogTest {
  private static final int SECTOR_BYTES = 512;
  private static final String LOG_NAME = "redo-1.log";

  /** The content of the log at each sync. */
  private final List<byte[]> syncedContents = new ArrayList<>();

  @TempDir private Path directory;

  private record Replay(boolean isComplete, long lastSequence) {}

  /** The first sizes put the last batch's header before, across and after the end of a sector. */
  @ParameterizedTest
  @ValueSource(ints = {437, 445, 453, 461, 469, 477})
  void acceptsEverySubsetOfWrittenSectors(int firstValueSize) throws IOException {
    writeBatches(firstValueSize, /* lastValueSize= */ 1_000);
    assertThat(syncedContents).hasSize(2);

    for (int sectorMask = 0; sectorMask < 1 << 4; sectorMask++) {
      byte[] torn = syncedContents.get(0).clone();
      for (int sector = 0; sector < 4; sector++) {
        if ((sectorMask >> sector & 1) != 0) {
          int offset = sector * SECTOR_BYTES;
          System.arraycopy(syncedContents.get(1), offset, torn, offset, SECTOR_BYTES);
        }
      }

      Replay replay = replayContent(torn);
      assertThat(replay.isComplete()).as("sector mask %s", sectorMask).isTrue();
      assertThat(replay.lastSequence()).isPositive();
    }
  }

  /** The sequence file may be torn, so the log alone must show this damage. */
  @Test
  void reportsFlippedBitAtEveryOffsetBeforeLastBatch() throws IOException {
    writeBatches(/* firstValueSize= */ 10, /* lastValueSize= */ 30);
    int firstBatchEnd =
        RedoFile.HEADER_BYTES
            + BatchCodec.HEADER_BYTES
            + ByteBuffer.wrap(syncedContents.get(0)).getInt(RedoFile.HEADER_BYTES);

    for (int offset = 0; offset < firstBatchEnd; offset++) {
      byte[] content = syncedContents.get(1).clone();
      content[offset] ^= (byte) 0x80;

      assertThat(replayContent(content).isComplete()).as("offset %s", offset).isFalse();
    }
  }

  /** A file system may persist the new size of a file before its content. */
  @Test
  void acceptsZerosFromInterruptedGrowth() throws IOException {
    writeBatches(/* firstValueSize= */ 10, /* lastValueSize= */ 20_000);
    byte[] torn = syncedContents.get(1);
    Arrays.fill(torn, syncedContents.get(0).length, torn.length, (byte) 0);

    assertThat(replayContent(torn)).isEqualTo(new Replay(true, 1));
  }

  private void writeBatches(int firstValueSize, int lastValueSize) throws IOException {
    try (RedoLog log =
        new RedoLog(
            directory,
            channel -> syncedContents.add(Files.readAllBytes(directory.resolve(LOG_NAME))))) {
      ByteString key = copyFromUtf8("key");
      log.appendBatch(1, List.of(new Entry(key, copyFromUtf8("a".repeat(firstValueSize)))));
      log.appendBatch(2, List.of(new Entry(key, copyFromUtf8("b".repeat(lastValueSize)))));
    }
  }

  private Replay replayContent(byte[] content) throws IOException {
    Files.write(directory.resolve(LOG_NAME), content);
    try (RedoLog log = new RedoLog(directory, RedoLog.Syncer.FDATASYNC)) {
      return new Replay(log.replayEntries(0, entry -> {}), log.getLastSequence());
    }
  }
}
