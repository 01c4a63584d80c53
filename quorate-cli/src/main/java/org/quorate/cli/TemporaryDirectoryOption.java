package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.quorate.client.ClientOptions;
import picocli.CommandLine.Option;

/** Where {@code import} and {@code export} buffer records. */
final class TemporaryDirectoryOption {
  @Option(
      names = "--temporary-directory",
      paramLabel = "DIR",
      description =
          "Buffer records here. Default: FILE's directory, or the system's for a pipe or a read-only directory.")
  private @Nullable Path directory;

  /** Returns the directory for a command whose argument FILE is {@code file}. */
  Path selectDirectory(Path file) {
    if (directory != null) {
      checkArgument(
          Files.isDirectory(directory) && Files.isWritable(directory),
          "--temporary-directory %s is not a writable directory",
          directory);
      return directory;
    }
    Path parent = file.toAbsolutePath().resolveSibling(".").normalize();
    // The directories of /dev/stdin and /dev/fd/3 cannot hold data, whatever those link to.
    boolean isStream =
        file.toString().equals("-")
            || parent.startsWith("/dev")
            || parent.startsWith("/proc")
            || (Files.exists(file) && !Files.isRegularFile(file));
    return isStream || !Files.isWritable(parent)
        ? ClientOptions.DEFAULT.temporaryDirectory()
        : parent;
  }
}
