package org.quorate.node.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;

/** Copies and damages the files of a test. */
public final class TestFiles {
  private TestFiles() {}

  /** Copies {@code source} recursively to {@code target}, with modification times. */
  public static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  /** Inverts the bits of {@code mask} in the byte at {@code offset}. */
  public static void flipBits(Path file, long offset, int mask) throws IOException {
    try (RandomAccessFile access = new RandomAccessFile(file.toFile(), "rw")) {
      access.seek(offset);
      int original = access.read();
      access.seek(offset);
      access.write(original ^ mask);
    }
  }

  /** Inverts a bit in every occurrence of {@code text}, and fails if {@code file} has none. */
  public static void flipBitsOfText(Path file, String text) throws IOException {
    String content = Files.readString(file, ISO_8859_1);
    assertThat(content.contains(text)).as("%s contains %s", file, text).isTrue();
    for (int offset = content.indexOf(text);
        offset >= 0;
        offset = content.indexOf(text, offset + 1)) {
      flipBits(file, offset, 1);
    }
  }

  /** Returns the bytes of all files under {@code directory}, one character for each. */
  public static String readAllFiles(Path directory) {
    StringBuilder content = new StringBuilder();
    for (Path path : MoreFiles.fileTraverser().breadthFirst(directory)) {
      try {
        content.append(Files.isRegularFile(path) ? Files.readString(path, ISO_8859_1) : "");
      } catch (NoSuchFileException exception) {
        // A running store has deleted the file since it was listed.
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    return content.toString();
  }

  /** Returns the only file in {@code directory} whose name matches {@code glob}. */
  public static Path findFile(Path directory, String glob) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, glob)) {
      return Iterables.getOnlyElement(files);
    }
  }
}
