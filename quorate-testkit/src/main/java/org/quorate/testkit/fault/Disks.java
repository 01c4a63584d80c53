package org.quorate.testkit.fault;

import com.google.common.collect.ImmutableList;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.quorate.testkit.cluster.ClusterLayout;

/** Damages the data directories of a cluster. Only {@link #setFull} damages a running node. */
final class Disks implements Closeable {
  private static final String TMPFS_OPTIONS = "size=192m,mode=700";
  private static final int PAGE_BYTES = 4_096;

  private final ClusterLayout layout;
  private final boolean usesTmpfs;
  private final Closer mounts = Closer.create();
  private final Set<Integer> corruptedNodes = new HashSet<>();

  Disks(ClusterLayout layout, boolean usesTmpfs) {
    this.layout = layout;
    this.usesTmpfs = usesTmpfs;
  }

  /** Creates the data directories, each on its own tmpfs if that was asked for. */
  void createDirectories() throws IOException {
    for (int index = 0; usesTmpfs && index < layout.nodeCount(); index++) {
      String directory = Files.createDirectories(layout.getNodeDirectory(index)).toString();
      SystemCommands.runCommand("mount", "-t", "tmpfs", "-o", TMPFS_OPTIONS, "tmpfs", directory);
      mounts.register(() -> SystemCommands.runCommand("umount", directory));
    }
  }

  /** Deletes the store, and the identity too unless {@code keepsIdentity}. */
  void wipeNode(int index, boolean keepsIdentity) throws IOException {
    Path directory = layout.getNodeDirectory(index);
    MoreFiles.deleteDirectoryContents(
        keepsIdentity ? directory.resolve("store") : directory,
        RecursiveDeleteOption.ALLOW_INSECURE);
  }

  void copyNode(int index, Path target) throws IOException {
    copyDirectory(layout.getNodeDirectory(index), target);
  }

  void backUpNode(int index) throws IOException {
    copyNode(index, getBackupDirectory(index));
  }

  /**
   * Replaces the node's files with its backup.
   *
   * @param isInPlace whether the store's directory and its sequence file keep their inodes, so that
   *     the store may be only suspect. Otherwise the directory's inode is certain to change.
   */
  void restoreNode(int index, boolean isInPlace) throws IOException {
    Path directory = layout.getNodeDirectory(index);
    Path store = directory.resolve("store");
    // The file system may give the inode of a deleted directory to the next one that is created.
    Path emptyStore = isInPlace ? store : Files.createDirectory(directory.resolve("next-store"));
    for (Path entry : MoreFiles.listFiles(directory)) {
      if (entry.equals(emptyStore)) {
        for (Path file : MoreFiles.listFiles(entry)) {
          if (!file.endsWith("sequence")) {
            MoreFiles.deleteRecursively(file, RecursiveDeleteOption.ALLOW_INSECURE);
          }
        }
      } else {
        MoreFiles.deleteRecursively(entry, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
    Files.move(emptyStore, store);
    copyContents(getBackupDirectory(index), directory);
  }

  /** Flips from 1 to 20 bytes in each of a random half of the store's files. */
  void corruptNode(int index, Random random) throws IOException {
    corruptedNodes.add(index);
    for (Path path :
        ImmutableList.sortedCopyOf(
            MoreFiles.listFiles(layout.getNodeDirectory(index).resolve("store")))) {
      if (Files.isRegularFile(path) && Files.size(path) > 0 && random.nextBoolean()) {
        flipBytes(path, random.longs(1L + random.nextInt(20), 0, Files.size(path)));
      }
    }
  }

  /**
   * Flips a byte in each page of rows.db. After a checkpoint a node is certain to detect that,
   * while {@link #corruptNode} may hit only bytes that are not in use.
   */
  void corruptEveryPage(int index) throws IOException {
    corruptedNodes.add(index);
    Path path = layout.getNodeDirectory(index).resolve("store/rows.db");
    flipBytes(
        path,
        LongStream.range(0, Files.size(path) / PAGE_BYTES)
            .map(pageIndex -> pageIndex * PAGE_BYTES + PAGE_BYTES / 2));
  }

  /** Returns whether rows.db has rows. The first checkpoint deletes the first redo log. */
  boolean hasCheckpoint(int index) {
    return !Files.exists(layout.getNodeDirectory(index).resolve("store/redo-1.log"));
  }

  boolean wasCorrupted(int index) {
    return corruptedNodes.contains(index);
  }

  /** Fills the node's tmpfs, or else limits its file size to 0 so that every write fails. */
  void setFull(int index, boolean isFull) throws IOException {
    Path filler = layout.getNodeDirectory(index).resolve("filler");
    if (!usesTmpfs) {
      String limit = isFull ? "--fsize=0:" : "--fsize=unlimited:";
      SystemCommands.runCommand(
          "prlimit", "--pid", SystemCommands.readProcessId(layout, index), limit);
    } else if (isFull) {
      SystemCommands.runCommand("sh", "-c", "! cat /dev/zero > \"$0\"", filler.toString());
    } else {
      Files.delete(filler);
    }
  }

  @Override
  public void close() throws IOException {
    mounts.close();
  }

  private Path getBackupDirectory(int index) {
    return layout.directory().resolve("backup-" + index);
  }

  private static void flipBytes(Path path, LongStream offsets) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      for (long offset : offsets.toArray()) {
        file.seek(offset);
        int flipped = ~file.read();
        file.seek(offset);
        file.write(flipped);
      }
    }
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    MoreFiles.deleteDirectoryContents(
        Files.createDirectories(target), RecursiveDeleteOption.ALLOW_INSECURE);
    copyContents(source, target);
  }

  private static void copyContents(Path source, Path target) throws IOException {
    SystemCommands.runCommand("cp", "-a", source + "/.", target.toString());
  }
}
