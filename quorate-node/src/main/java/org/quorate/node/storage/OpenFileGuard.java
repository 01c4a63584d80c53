package org.quorate.node.storage;

import static org.quorate.node.storage.Database.checkIntegrity;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Detects that an open file was deleted, replaced or truncated; writes to it still succeed. */
final class OpenFileGuard {

  private final Path file;
  private final @Nullable Object fileKey;

  OpenFileGuard(Path file) throws IOException {
    this.file = file;
    fileKey = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }

  /** Throws {@link DamagedFileException} unless the same file has {@code minSize} bytes or more. */
  void verifyFile(long minSize) throws IOException {
    BasicFileAttributes attributes;
    try {
      attributes = Files.readAttributes(file, BasicFileAttributes.class);
    } catch (NoSuchFileException exception) {
      throw new DamagedFileException(file + " was deleted while it was open", exception);
    }
    checkIntegrity(
        Objects.equals(attributes.fileKey(), fileKey) && attributes.size() >= minSize,
        "%s was replaced or truncated while it was open",
        file);
  }
}
