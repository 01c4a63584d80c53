package org.quorate.cli;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The data directory of a benchmark. A temporary one is deleted when the run ends or is
 * interrupted, except that the node logs and histories of a failed run stay.
 */
final class RunDirectory implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunDirectory.class);

  private final Path path;
  private final boolean temporary;
  private final Closer users = Closer.create();
  private boolean keepsLogs = true;
  private boolean closed;

  /** Uses {@code chosenPath}, or creates a temporary directory if it is null. */
  RunDirectory(@Nullable Path chosenPath) throws IOException {
    temporary = chosenPath == null;
    path = chosenPath == null ? Files.createTempDirectory("quorate-bench-") : chosenPath;
    Runtime.getRuntime().addShutdownHook(new Thread(this::closeOnSignal, "bench-cleanup"));
  }

  Path getPath() {
    return path;
  }

  /** Makes {@link #close} end {@code user} first, so that nothing writes during the deletion. */
  synchronized void closeBeforeDeletion(Closeable user) {
    users.register(user);
  }

  synchronized void markSucceeded() {
    keepsLogs = false;
  }

  @Override
  public synchronized void close() throws IOException {
    users.close();
    if (temporary && !closed) {
      closed = true;
      for (Path entry : MoreFiles.listFiles(path)) {
        if (!keepsLogs || !Set.of("log", "jsonl").contains(MoreFiles.getFileExtension(entry))) {
          MoreFiles.deleteRecursively(entry, RecursiveDeleteOption.ALLOW_INSECURE);
        }
      }
      if (MoreFiles.listFiles(path).isEmpty()) {
        Files.delete(path);
      } else {
        LOGGER.warn("The logs of the nodes are in {}", path);
      }
    }
  }

  private synchronized void closeOnSignal() {
    keepsLogs = false;
    try {
      close();
    } catch (IOException exception) {
      LOGGER.warn("Cannot delete {}: {}", path, exception.toString());
    }
  }
}
