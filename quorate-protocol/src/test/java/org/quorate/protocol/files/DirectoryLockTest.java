package org.quorate.protocol.files;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
      readLockFile(arguments[0]);
      if (System.in.read() >= 0) {
        // The monitor stops the renewals as a pause does, and with no race against them.
        synchronized (lock) {
          readLockFile(arguments[0]);
          System.in.readAllBytes();
        }
      }
      lock.close();
    }

    private static void readLockFile(String directory) throws IOException {
      System.out.println("read " + Files.readAllBytes(Path.of(directory, "lock")).length);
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
    awaitRead();
  }

  @AfterEach
  void killHolder() throws InterruptedException {
    holder.destroyForcibly().waitFor();
  }

  @Test
  void detectsThatItsLockFileWasDeleted(@TempDir Path ownDirectory) throws IOException {
    try (DirectoryLock lock = requireNonNull(DirectoryLock.tryLockDirectory(ownDirectory))) {
      lock.verifyHolder();

      Files.delete(ownDirectory.resolve("lock"));
      assertThatThrownBy(lock::verifyHolder).isInstanceOf(DirectoryLock.LostLockException.class);

      Files.createFile(ownDirectory.resolve("lock"));
      assertThatThrownBy(lock::verifyHolder).isInstanceOf(DirectoryLock.LostLockException.class);
    }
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
  void staysLockedByPausedHolder() throws IOException {
    pauseHolder();

    assertThat(canLock(directory)).isFalse();
  }

  @Test
  void leavesCopyOfDirectoryUnlocked(@TempDir Path copy) throws IOException {
    Files.copy(directory.resolve("lock"), copy.resolve("lock"));

    assertThat(canLock(copy)).isTrue();
  }

  /** Makes the holder read the lock file again, and renew the lock no more. */
  private void pauseHolder() throws IOException {
    holder.getOutputStream().write(0);
    holder.getOutputStream().flush();
    awaitRead();
  }

  private void awaitRead() throws IOException {
    String line = holder.inputReader(UTF_8).readLine();
    checkState(
        line != null && line.startsWith("read"), "unexpected output of the holder: %s", line);
  }

  private static boolean canLock(Path directory) throws IOException {
    try (DirectoryLock lock = DirectoryLock.tryLockDirectory(directory)) {
      return lock != null;
    }
  }
}
