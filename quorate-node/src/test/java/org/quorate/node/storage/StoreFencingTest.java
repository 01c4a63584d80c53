package org.quorate.node.storage;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.protocol.files.DirectoryLock.LostLockException;

/** Another process takes the lock of an open store. */
class StoreFencingTest {
  private static final String VALUE = "a late write";
  private static final StoreOptions OPTIONS =
      new StoreOptions(new JdbcSqliteEngine(), Long.MAX_VALUE);

  private final ManualLoop loop = new ManualLoop();
  @TempDir private Path root;

  @Test
  void writesNothingAfterTakeover() throws IOException {
    try (DataDirectory directory = DataDirectory.lockDirectory(root)) {
      try (SqliteStorage storage = openStorage(directory)) {
        takeLock();

        assertWriteIsNotAcknowledged(storage);
      }

      assertThat(TestFiles.readAllFiles(root.resolve("store")).contains(VALUE)).isFalse();
      assertThatThrownBy(() -> openStorage(directory)).isInstanceOf(LostLockException.class);
      assertThatThrownBy(directory::quarantineStore).isInstanceOf(LostLockException.class);
      assertThatThrownBy(directory::deleteStores).isInstanceOf(LostLockException.class);
    }
  }

  @Test
  void acknowledgesNoBatchWhoseSyncOverlapsTakeover() throws IOException {
    try (DataDirectory directory = DataDirectory.lockDirectory(root);
        SqliteStorage storage =
            SqliteStorage.open(
                root.resolve("store"),
                OPTIONS,
                loop,
                loop,
                channel -> takeLock(),
                UnreadableBlocks.Reader.DEFAULT,
                directory::verifyLock)) {
      assertWriteIsNotAcknowledged(storage);
    }
  }

  private void assertWriteIsNotAcknowledged(SqliteStorage storage) {
    boolean[] isSynced = {false};
    storage.put(copyFromUtf8("key"), copyFromUtf8(VALUE));
    storage.sync(() -> isSynced[0] = true);

    assertThatThrownBy(() -> loop.waitUntil(() -> isSynced[0]))
        .isInstanceOf(LostLockException.class);
  }

  private SqliteStorage openStorage(DataDirectory directory) throws IOException {
    return directory.openStore(copyFromUtf8("network"), OPTIONS, loop, loop).getStorage();
  }

  private void takeLock() throws IOException {
    Files.writeString(root.resolve("lock"), "1 pid:[1]\n");
  }
}
