package org.quorate.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Another process holds a data directory, reads its files as a backup would, and is paused. */
@EnabledOnOs(OS.LINUX)
class DescriptorLockTest {
  private static final String FOREIGN_RECORD = "1 pid:[1]\n";

  /** Implements no lock of its own. */
  private static final SqliteEngine CUSTOM_ENGINE =
      file -> new JdbcSqliteEngine().openDatabase(file);

  static final class Holder {
    private Holder() {}

    public static void main(String[] arguments) throws IOException {
      try (DataDirectory directory =
          DataDirectory.lockDirectory(Path.of(arguments[0]), CUSTOM_ENGINE)) {
        System.out.println("locked");
        while (true) {
          try (Stream<Path> files = Files.list(directory.getPath())) {
            for (Path file : files.toList()) {
              Files.readAllBytes(file);
            }
          }
          System.out.println("read");
        }
      }
    }
  }

  @Test
  void staysLockedByPausedHolderInAnotherPidNamespace(@TempDir Path directory) throws Exception {
    Process holder =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                Holder.class.getName(),
                directory.toString())
            .start();
    try {
      assertThat(holder.inputReader(UTF_8).lines().limit(2)).containsExactly("locked", "read");
      assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + holder.pid()).start().waitFor())
          .isZero();
      Files.writeString(directory.resolve("lock"), FOREIGN_RECORD);

      assertThatThrownBy(() -> DataDirectory.lockDirectory(directory, CUSTOM_ENGINE).close())
          .isInstanceOf(DataDirectory.InUseException.class);
      assertThat(directory.resolve("lock")).hasContent(FOREIGN_RECORD);
    } finally {
      holder.destroyForcibly().waitFor();
    }
    DataDirectory.lockDirectory(directory).close();
    assertThat(directory.toFile().list()).containsExactly("lock");
  }
}
