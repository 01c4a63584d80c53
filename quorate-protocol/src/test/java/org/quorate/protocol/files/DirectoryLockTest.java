package org.quorate.protocol.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another process holds the lock, and has read the lock file as a backup would. */
class DirectoryLockTest {
  @TempDir private Path directory;
  private Process holder;

  static final class Holder {
    private Holder() {}

    public static void main(String[] arguments) throws IOException {
      DirectoryLock lock = requireNonNull(DirectoryLock.tryLockDirectory(Path.of(arguments[0])));
      System.out.println("read " + Files.readAllBytes(Path.of(arguments[0], "lock")).length);
      System.in.readAllBytes();
      lock.close();
    }
  }

  @BeforeEach
  void startHolder() throws IOException {
    holder =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                Holder.class.getName(),
                directory.toString())
            .start();
    assertThat(holder.inputReader(UTF_8).readLine()).startsWith("read");
  }

  @AfterEach
  void killHolder() throws InterruptedException {
    holder.destroyForcibly().waitFor();
  }

  @Test
  void staysLockedUntilHolderIsKilled() throws Exception {
    assertThat(canLock(directory)).isFalse();
    killHolder();
    assertThat(canLock(directory)).isTrue();
    assertThat(directory.resolve("lock")).isEmptyFile();
  }

  @Test
  void staysLockedByHolderInAnotherPidNamespace() throws Exception {
    Files.writeString(directory.resolve("lock"), "1 pid:[1]\n");

    assertThat(canLock(directory)).isFalse();
    killHolder();
    assertThat(canLock(directory)).isTrue();
  }

  @Test
  void leavesCopyOfDirectoryUnlocked(@TempDir Path copy) throws IOException {
    Files.copy(directory.resolve("lock"), copy.resolve("lock"));

    assertThat(canLock(copy)).isTrue();
  }

  private static boolean canLock(Path directory) throws IOException {
    try (DirectoryLock lock = DirectoryLock.tryLockDirectory(directory)) {
      return lock != null;
    }
  }
}
