package org.quorate.node.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;

/** Runs the storage contract against {@link SqliteStorage}, with frequent checkpoints. */
public abstract class SqliteStorageContract extends StorageContract {
  static final long CHECKPOINT_BYTES = 32 * 1024;

  final ManualLoop loop = new ManualLoop();
  private Path directory;
  private StoreOptions options;
  private SqliteStorage storage;

  /** Opens the store under test in {@code storeDirectory}. */
  public final void openStorage(Path storeDirectory, SqliteEngine engine) {
    openStorage(storeDirectory, new StoreOptions(engine, CHECKPOINT_BYTES, Long.MAX_VALUE));
  }

  final void openStorage(Path storeDirectory, StoreOptions storeOptions) {
    directory = storeDirectory;
    options = storeOptions;
    crashAndReopen();
  }

  /** Closes the store under test. */
  @AfterEach
  public final void closeStorage() throws IOException {
    if (storage != null) {
      storage.close();
    }
  }

  @Override
  protected final SqliteStorage getStorage() {
    return storage;
  }

  @Override
  protected final void runTask(Runnable task) {
    task.run();
  }

  @Override
  protected final void waitUntil(BooleanSupplier condition) {
    loop.waitUntil(condition);
  }

  @Override
  protected final void crashAndReopen() {
    try {
      closeStorage();
      storage =
          options.engine() instanceof RedoLog.Syncer syncer
              ? SqliteStorage.open(
                  directory, options, loop, loop, syncer, UnreadableBlocks.Reader.DEFAULT, () -> {})
              : SqliteStorage.open(directory, options, loop, loop);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
