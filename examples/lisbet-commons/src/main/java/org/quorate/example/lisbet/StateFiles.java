package org.quorate.example.lisbet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Small files that must survive a crash. */
final class StateFiles {
  private StateFiles() {}

  /** Replaces {@code file} atomically. Only its owner can read it. */
  static void replaceFile(Path file, String text) throws IOException {
    Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), null, null);
    Files.writeString(temporaryFile, text, StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
