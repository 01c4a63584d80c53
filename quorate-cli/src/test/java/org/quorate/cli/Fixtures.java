package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Copies the files of a fixture, which no test may change. */
final class Fixtures {
  private Fixtures() {}

  /** Creates {@code target} with the contents of {@code source}, and returns it. */
  static Path copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
    return target;
  }
}
