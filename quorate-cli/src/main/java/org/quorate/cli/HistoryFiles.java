package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.quorate.testkit.history.HistoryFormatException;
import org.quorate.testkit.history.HistoryReader;
import org.quorate.testkit.history.Operation;

/** Reads the history files that a command line names. */
final class HistoryFiles {
  private HistoryFiles() {}

  /**
   * Passes the operations in {@code files} to {@code sink}.
   *
   * @throws IllegalArgumentException if a file is unreadable or malformed
   */
  static void readHistories(List<Path> files, Consumer<Operation> sink) throws IOException {
    for (Path file : files) {
      checkArgument(
          Files.isReadable(file) && !Files.isDirectory(file), "%s is not a readable file", file);
    }
    try {
      HistoryReader.readHistories(files, sink);
    } catch (HistoryFormatException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }
}
