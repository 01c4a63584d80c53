package org.quorate.node.storage;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.node.storage.StorageContract.createBytes;
import static org.quorate.node.storage.StorageContract.readAllEntries;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.protocol.runtime.Storage;

class ValueLogTest {
  private final ManualLoop loop = new ManualLoop();
  private final FaultyEngine engine = new FaultyEngine();
  private final Random random = new Random(1);
  private final NavigableMap<ByteString, ByteString> model = StorageContract.createModel();

  /** Some of the keys share a position. */
  private final List<ByteString> keys =
      Stream.generate(
              () ->
                  copyFromUtf8("r")
                      .concat(createBytes(random, 2))
                      .concat(copyFromUtf8("------"))
                      .concat(createBytes(random, 16)))
          .limit(2_000)
          .toList();

  @TempDir private Path root;

  @Test
  void recoversFromKillBeforeErasureAndCompacts() throws IOException {
    for (int round = 0; round < 12; round++) {
      Path running = root.resolve("store-" + round);
      Path killed = root.resolve("store-" + (round + 1));
      try (SqliteStorage storage = openStorage(running)) {
        assertThat(readAllEntries(storage).equals(model)).isTrue();
        keys.forEach(key -> assertThat(storage.get(key)).isEqualTo(model.get(key)));
        SqliteEngine.TransactionBody copy = () -> TestFiles.copyDirectory(running, killed);
        engine.beforeTransaction = round % 2 == 0 ? copy : () -> {};
        engine.beforeWalFlush = round % 2 == 0 ? () -> {} : copy;
        writeRecords(storage, "value " + round);
      }
    }
    assertThat(root.resolve("store-11/values-0")).doesNotExist();
  }

  @Test
  void erasesDeletedValues() throws IOException {
    try (SqliteStorage storage = openStorage(root)) {
      writeRecords(storage, "confidential");
      keys.forEach(storage::delete);
      writeRecords(storage, "retained");

      assertThat(TestFiles.readAllFiles(root).indexOf("confid")).isEqualTo(-1);
    }
  }

  @Test
  void reportsRangeOfDamagedRecord() throws IOException {
    try (SqliteStorage storage = openStorage(root)) {
      writeRecords(storage, "value");
    }
    TestFiles.flipBits(root.resolve("values-0"), /* offset= */ 6, /* mask= */ 1);
    int recordCount = model.size();

    try (SqliteStorage storage = openStorage(root)) {
      storage.scan(
          Storage.LOST_RANGE_PREFIX,
          BlockPage.KEY_LIMIT,
          (key, end) -> {
            model.subMap(key.substring(Storage.LOST_RANGE_PREFIX.size()), end).clear();
            return true;
          });
      assertThat(readAllEntries(storage).equals(model)).isTrue();
      assertThat(recordCount - model.size()).isBetween(1, 5);
    }
  }

  private void writeRecords(SqliteStorage storage, String text) {
    for (ByteString key : keys) {
      int choice = random.nextInt(8);
      if (choice == 0) {
        storage.delete(key);
        model.remove(key);
      } else if (choice < 4) {
        model.put(key, copyFromUtf8(text.repeat(random.nextInt(300))));
        storage.put(key, model.get(key));
      }
    }
    storage.sync(() -> {});
    loop.waitUntil(() -> storage.getBacklogBytes() == 0 && !storage.isCheckpointing());
  }

  private SqliteStorage openStorage(Path directory) throws IOException {
    return SqliteStorage.open(directory, new StoreOptions(engine, 1, Long.MAX_VALUE), loop, loop);
  }
}
