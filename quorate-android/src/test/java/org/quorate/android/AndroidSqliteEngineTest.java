package org.quorate.android;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import android.net.LocalSocket;
import android.net.LocalSocketAddress;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.TemporaryFolder;
import org.junit.runner.RunWith;
import org.quorate.node.storage.SqliteEngine.Connection;
import org.quorate.protocol.runtime.CorruptStoreException;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;

/** The platform behavior that the storage contract does not reach. */
@RunWith(RobolectricTestRunner.class)
@Config(sdk = 26, manifest = Config.NONE)
public class AndroidSqliteEngineTest {
  @Rule public final TemporaryFolder directory = new TemporaryFolder();

  /** Android pools connections, and its default for a write-ahead log does not sync commits. */
  @Test
  public void pragmaReachesTheConnectionThatCommits() throws IOException {
    List<Long> levels = new ArrayList<>();
    try (Connection connection = new AndroidSqliteEngine().openDatabase(getFile())) {
      for (String level : List.of("OFF", "FULL")) {
        connection.query("PRAGMA synchronous = " + level, row -> true);
        connection.runTransaction(
            () -> connection.query("PRAGMA synchronous", row -> levels.add(row.getLong(0))));
      }
    }

    assertThat(levels).containsExactly(0L, 2L);
  }

  @Test
  public void reportsDamagedFileWithoutDeletingIt() throws IOException {
    String content = "not a database ".repeat(1000);
    Files.writeString(getFile(), content);

    assertThatThrownBy(() -> new AndroidSqliteEngine().openDatabase(getFile()))
        .isInstanceOf(CorruptStoreException.class);
    assertThat(getFile()).hasContent(content);
  }

  @Test
  public void reportsMissingTableAsCorruption() throws IOException {
    try (Connection connection = new AndroidSqliteEngine().openDatabase(getFile())) {
      assertThatThrownBy(() -> connection.query("SELECT key FROM entries", row -> true))
          .isInstanceOf(CorruptStoreException.class);
    }
  }

  @Test
  @Config(shadows = AbstractSocket.class)
  public void locksEachDirectoryOnceUnderAnyPath() throws IOException {
    AndroidSqliteEngine engine = new AndroidSqliteEngine();
    Path first = directory.newFolder().toPath();
    Path link = Files.createSymbolicLink(first.resolveSibling("link"), first);
    try (Closeable lock = engine.tryLockDirectory(first);
        Closeable otherLock = engine.tryLockDirectory(directory.newFolder().toPath())) {
      assertThat(lock).isNotNull();
      assertThat(otherLock).isNotNull();
      assertThat(engine.tryLockDirectory(link)).isNull();
    }
    try (Closeable lock = engine.tryLockDirectory(link)) {
      assertThat(lock).isNotNull();
    }
  }

  /** The kernel's abstract socket names, which Robolectric lacks. */
  @Implements(LocalSocket.class)
  public static final class AbstractSocket {
    private static final Map<String, AbstractSocket> SOCKETS_BY_NAME = new HashMap<>();

    @Implementation
    protected void bind(LocalSocketAddress address) throws IOException {
      if (SOCKETS_BY_NAME.putIfAbsent(address.getName(), this) != null) {
        throw new IOException("Address already in use");
      }
    }

    @Implementation
    protected void close() {
      SOCKETS_BY_NAME.values().remove(this);
    }
  }

  private Path getFile() {
    return directory.getRoot().toPath().resolve("test.db");
  }
}
