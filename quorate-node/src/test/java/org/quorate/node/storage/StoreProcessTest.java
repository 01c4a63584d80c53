package org.quorate.node.storage;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.protocol.runtime.Storage;

/** Runs the store in a child process, to kill it or to give it a small file system. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class StoreProcessTest {
  private static final ByteString COUNT_KEY = copyFromUtf8("task count");

  @TempDir private Path root;

  @Test
  void sigkillKeepsEveryAcknowledgedTaskAndTheMarker() throws Exception {
    Path directory = root.resolve("data");
    Path childTemporaryDirectory = Files.createDirectory(root.resolve("tmp"));
    Random random = new Random(8);
    for (int round = 0; round < 6; round++) {
      Process child = startChild(List.of(), "kill", directory);
      int acknowledgedCount = 0;
      try (BufferedReader output = child.inputReader()) {
        for (int lineCount = 1 + random.nextInt(300); lineCount > 0; lineCount--) {
          acknowledgedCount = Integer.parseInt(output.readLine());
        }
        assertThatThrownBy(() -> DataDirectory.lockDirectory(directory))
            .hasMessageContaining("is in use by another node");
        child.toHandle().destroyForcibly();
        acknowledgedCount =
            output.lines().mapToInt(Integer::parseInt).max().orElse(acknowledgedCount);
      } finally {
        child.destroyForcibly().waitFor();
      }

      assertThat(verifyStore(directory)).isGreaterThanOrEqualTo(acknowledgedCount);
    }
    assertThat(childTemporaryDirectory).isEmptyDirectory();
  }

  @Test
  void fullFileSystemStallsTheStoreUntilSpaceReturns() throws Exception {
    assertThat(runOnSmallFileSystem("fill")).containsExactly("stalled", "recovered 400 tasks");
  }

  @Test
  void storeOpensOnFullFileSystem() throws Exception {
    assertThat(runOnSmallFileSystem("reopen")).containsExactly("recovered 1 tasks");
  }

  /** Btrfs frees an extent only when all of it is removed. */
  @Test
  void storeOpensOnFullBtrfs() throws Exception {
    String mountCommand =
        "truncate -s 128m \"$0.img\" && mkfs.btrfs -q \"$0.img\" >&2 && mount \"$0.img\" \"$0\"";

    assertThat(runAfterMount("", mountCommand, "reopen")).containsExactly("recovered 1 tasks");
  }

  /** The remount takes the reserved blocks from the child, once it has filled them. */
  @Test
  void errorNamesReservedBlocksOfFullFileSystem() throws Exception {
    String mountCommand =
        "mkfs.ext4 -q \"$0.img\" 64m >&2 && mount \"$0.img\" \"$0\" && mkdir \"$0/data\""
            + " && ! cat /dev/zero >\"$0/filler\" && mount -o remount,resuid=1,resgid=1 \"$0\""
            + " && set -- setpriv --bounding-set -sys_resource \"$@\"";

    assertThat(runAfterMount("", mountCommand, "open"))
        .singleElement(STRING)
        .contains("not opened", "has no space for this user", "reserves blocks for root");
  }

  @Test
  void redoLogDoesNotFillSmallFileSystem() throws Exception {
    assertThat(runOnSmallFileSystem("overwrite")).containsExactly("warnings: []");
  }

  private List<String> runOnSmallFileSystem(String mode) throws Exception {
    return runAfterMount("--map-root-user", "mount -t tmpfs -o size=16m tmpfs \"$0\"", mode);
  }

  /** Returns the child's output. {@code mountCommand} gets the mount point as {@code $0}. */
  private List<String> runAfterMount(String unshareOptions, String mountCommand, String mode)
      throws Exception {
    Path mountPoint = Files.createDirectory(root.resolve("mount"));
    // The mount is private to the child, and ends with it.
    List<String> launcher =
        List.of(
            "sh",
            "-c",
            "exec unshare %s --mount sh -c '%s && exec \"$@\"' \"$0\" \"$@\""
                .formatted(unshareOptions, mountCommand),
            mountPoint.toString());
    List<String> probe = new ArrayList<>(launcher);
    probe.add("true");
    assumeTrue(new ProcessBuilder(probe).start().waitFor() == 0, "cannot run " + mountCommand);
    Files.deleteIfExists(root.resolve("mount.img"));

    Process child = startChild(launcher, mode, mountPoint.resolve("data"));
    try (BufferedReader output = child.inputReader()) {
      return output.lines().toList();
    } finally {
      child.destroyForcibly().waitFor();
    }
  }

  /**
   * The child process. Its arguments are "kill", "fill", "overwrite", "open" or "reopen", and a
   * data directory.
   */
  public static void main(String[] arguments) throws IOException {
    Path path = Path.of(arguments[1]);
    ManualLoop loop = new ManualLoop();
    if (arguments[0].equals("overwrite")) {
      overwriteValues(path, loop);
      return;
    }
    if (arguments[0].equals("open")) {
      printTaskCount(path);
      return;
    }
    try (DataDirectory directory = DataDirectory.lockDirectory(path)) {
      OpenedStore store = openStore(directory, loop);
      store.recordIdentity();
      try (SqliteStorage storage = store.getStorage()) {
        if (arguments[0].equals("kill")) {
          writeUntilKilled(storage, loop);
        } else if (arguments[0].equals("reopen")) {
          writeNextTask(storage);
          storage.sync(() -> {});
          loop.waitUntil(() -> storage.getBacklogBytes() == 0);
        } else {
          writeToFullDisk(storage, loop, path.resolve("filler"));
        }
      }
    }
    if (arguments[0].equals("reopen")) {
      fillFileSystem(path.resolve("filler"));
    }
    printTaskCount(path);
  }

  private static void printTaskCount(Path path) {
    try {
      System.out.println("recovered " + verifyStore(path) + " tasks");
    } catch (IOException exception) {
      System.out.println("not opened: " + exception.getMessage());
    }
  }

  /** Writes 100 MB to 2 MB of values, with the default options. */
  private static void overwriteValues(Path path, ManualLoop loop) throws IOException {
    StoreOptions options = new StoreOptions(new JdbcSqliteEngine(), Long.MAX_VALUE);
    try (SqliteStorage storage = SqliteStorage.open(path, options, loop, loop)) {
      Random random = new Random(9);
      for (int index = 0; index < 500 && storage.getWarnings().isEmpty(); index++) {
        storage.put(
            copyFromUtf8("key " + index % 10), StorageContract.createBytes(random, 200_000));
        storage.sync(() -> {});
        loop.waitUntil(() -> storage.getBacklogBytes() == 0 || !storage.getWarnings().isEmpty());
      }
      System.out.println("warnings: " + storage.getWarnings());
    }
  }

  private static void writeUntilKilled(SqliteStorage storage, ManualLoop loop) {
    while (true) {
      int taskCount = writeNextTask(storage);
      storage.sync(() -> System.out.println(taskCount));
      loop.waitUntil(() -> storage.getBacklogBytes() < 10_000);
    }
  }

  private static void fillFileSystem(Path filler) {
    assertThatThrownBy(() -> Files.write(filler, new byte[128 << 20]))
        .hasMessageContaining("No space left");
  }

  private static void writeToFullDisk(SqliteStorage storage, ManualLoop loop, Path filler)
      throws IOException {
    fillFileSystem(filler);
    int[] syncedCount = {0};
    for (int index = 0; index < 400; index++) {
      writeNextTask(storage);
      storage.sync(() -> syncedCount[0]++);
      loop.runFor(Duration.ofMillis(1));
    }
    loop.waitUntil(() -> !storage.getWarnings().isEmpty());
    assertThat(syncedCount[0]).isZero();
    assertThat(storage.getBacklogBytes()).isGreaterThan(400_000);
    System.out.println("stalled");
    Files.delete(filler);
    loop.waitUntil(() -> syncedCount[0] == 400 && storage.getWarnings().isEmpty());
  }

  /**
   * Each task's writes are a function of its number, so a task count determines the whole state.
   */
  private static int writeNextTask(Storage storage) {
    int taskCount = readTaskCount(storage) + 1;
    StorageContract.writeRandomEntries(
        new Random(taskCount), 10, storage, StorageContract.createModel());
    storage.put(COUNT_KEY, copyFromUtf8(Integer.toString(taskCount)));
    return taskCount;
  }

  private static int readTaskCount(Storage storage) {
    ByteString count = storage.get(COUNT_KEY);
    return count == null ? 0 : Integer.parseInt(count.toStringUtf8());
  }

  /** Returns how many tasks the store holds, after checking that it holds exactly their writes. */
  private static int verifyStore(Path path) throws IOException {
    try (DataDirectory directory = DataDirectory.lockDirectory(path)) {
      OpenedStore store = openStore(directory, new ManualLoop());
      try (SqliteStorage storage = store.getStorage()) {
        Map<ByteString, ByteString> actual = StorageContract.readAllEntries(storage);
        actual.remove(COUNT_KEY);
        int taskCount = readTaskCount(storage);
        Map<ByteString, ByteString> expected = StorageContract.createModel();
        for (int taskNumber = 1; taskNumber <= taskCount; taskNumber++) {
          // The store closes before the loop runs, which discards these writes.
          StorageContract.writeRandomEntries(new Random(taskNumber), 10, storage, expected);
        }
        assertThat(store.isAuthentic()).isTrue();
        assertThat(actual).isEqualTo(expected);
        return taskCount;
      }
    }
  }

  private static OpenedStore openStore(DataDirectory directory, ManualLoop loop)
      throws IOException {
    StoreOptions options =
        new StoreOptions(
            new JdbcSqliteEngine(), SqliteStorageContract.CHECKPOINT_BYTES, Long.MAX_VALUE);
    return directory.openStore(copyFromUtf8("network"), options, loop, loop);
  }

  private Process startChild(List<String> launcher, String mode, Path directory)
      throws IOException {
    List<String> command = new ArrayList<>(launcher);
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-XX:-UsePerfData",
            "-Djava.io.tmpdir=" + root.resolve("tmp"),
            "-cp",
            System.getProperty("java.class.path"),
            StoreProcessTest.class.getName(),
            mode,
            directory.toString()));
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }
}
