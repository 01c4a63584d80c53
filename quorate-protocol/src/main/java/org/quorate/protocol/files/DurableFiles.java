package org.quorate.protocol.files;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.AclEntry;
import java.nio.file.attribute.AclEntryFlag;
import java.nio.file.attribute.AclEntryPermission;
import java.nio.file.attribute.AclEntryType;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;

/** File operations that survive a power loss. New files and directories are owner-only. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Creates {@code directory} and its missing parents. */
  public static void createDirectory(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent == null || Files.isDirectory(directory)) {
      return;
    }
    createDirectory(parent);
    Files.createDirectories(
        directory, createOwnerOnlyAttribute(directory, /* isDirectory= */ true));
    syncFile(parent);
  }

  /** Atomically replaces {@code file} with a new file that holds {@code content}. */
  public static void replaceFile(Path file, byte[] content) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.deleteIfExists(temporaryFile);
    try (FileChannel channel =
        FileChannel.open(
            temporaryFile,
            Set.of(CREATE_NEW, WRITE),
            createOwnerOnlyAttribute(file, /* isDirectory= */ false))) {
      Channels.newOutputStream(channel).write(content);
      channel.force(true);
      moveFile(temporaryFile, file);
      // The rename updates the change time, which the marker check compares.
      channel.force(true);
    }
  }

  /** Atomically renames a file or directory within its parent directory. */
  public static void moveFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncFile(target.resolveSibling("."));
  }

  /** Syncs a file, or the entries of a directory. */
  public static void syncFile(Path file) throws IOException {
    if (!isPosix(file) && Files.isDirectory(file)) {
      // Java cannot open a directory on Windows. NTFS journals its entries in order.
      return;
    }
    try (FileChannel channel = FileChannel.open(file, isPosix(file) ? READ : WRITE)) {
      channel.force(true);
    }
  }

  /** Deletes {@code path} recursively if it exists. Does not follow symbolic links. */
  public static void deleteDirectory(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
        for (Path child : children) {
          deleteDirectory(child);
        }
      }
    }
    Files.deleteIfExists(path);
  }

  /** Returns whether {@code path} has POSIX semantics, which it lacks on Windows. */
  public static boolean isPosix(Path path) {
    return path.getFileSystem().supportedFileAttributeViews().contains("posix");
  }

  private static FileAttribute<?> createOwnerOnlyAttribute(Path path, boolean isDirectory)
      throws IOException {
    if (isPosix(path)) {
      return PosixFilePermissions.asFileAttribute(
          PosixFilePermissions.fromString(isDirectory ? "rwx------" : "rw-------"));
    }
    AclEntry.Builder entry =
        AclEntry.newBuilder()
            .setType(AclEntryType.ALLOW)
            .setPermissions(AclEntryPermission.values())
            .setPrincipal(
                path.getFileSystem()
                    .getUserPrincipalLookupService()
                    .lookupPrincipalByName(System.getProperty("user.name")));
    if (isDirectory) {
      entry.setFlags(AclEntryFlag.FILE_INHERIT, AclEntryFlag.DIRECTORY_INHERIT);
    }
    return new AclAttribute("acl:acl", ImmutableList.of(entry.build()));
  }

  private record AclAttribute(String name, List<AclEntry> value)
      implements FileAttribute<List<AclEntry>> {}
}
