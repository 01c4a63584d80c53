package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ExportSummary;
import org.quorate.gateway.json.RecordLineReader;
import org.quorate.gateway.json.RecordLineWriter;
import org.quorate.protocol.files.DurableFiles;

/** An export in a temporary file, which replaces its target only once it is finished. */
final class ExportFile implements Closeable {
  private final Path target;
  private final Path temporaryFile;

  /** Creates the temporary file, after checking that {@code file} may be replaced. */
  ExportFile(Path file) throws IOException {
    checkReplaceable(file);
    target = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
    Path directory = target.resolveSibling(".").normalize();
    checkArgument(Files.isDirectory(directory), "directory %s does not exist", directory);
    checkArgument(Files.isWritable(directory), "directory %s is not writable", directory);
    temporaryFile = Files.createTempFile(directory, "export", ".partial");
    temporaryFile.toFile().deleteOnExit();
  }

  /**
   * Checks {@code file}, and returns the summary of the last export in it.
   *
   * @throws IllegalArgumentException if it is not a finished export
   */
  static ExportSummary readSummary(Path file) throws IOException {
    return requireNonNull(Iterables.getLast(readLines(file, version -> {}).getSummaries()));
  }

  /** Returns the summaries of the exports in {@code file}, of which one has to be a full export. */
  static List<ExportSummary> readFullExport(Path file, LongConsumer versionListener)
      throws IOException {
    RecordLineReader lines = readLines(file, versionListener);
    checkArgument(
        !lines.hasOnlySelections(),
        "export %s is not a full export: it was made with --prefix or --since, or lacks a shard",
        file);
    return lines.getSummaries();
  }

  private static RecordLineReader readLines(Path file, LongConsumer versionListener)
      throws IOException {
    try (InputStream input = ImportFile.openFile(file)) {
      RecordLineReader lines = new RecordLineReader(input);
      lines.forEachRemaining(record -> versionListener.accept(record.getValue().getVersion()));
      checkArgument(!lines.getSummaries().isEmpty(), "it lacks an export's first and last lines");
      return lines;
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "export " + file + ": " + exception.getMessage(), exception);
    }
  }

  FileChannel openChannel() throws IOException {
    return FileChannel.open(temporaryFile, StandardOpenOption.WRITE);
  }

  /**
   * Copies the target if it may have the last copy of a shard that {@code summary} lacks.
   *
   * @return the copy's path, or null
   */
  @Nullable Path preserveTarget(ExportSummary summary) throws IOException {
    if (summary.missingShards().isEmpty()
        || !Files.exists(target)
        || lacksShards(summary.missingShards())) {
      return null;
    }
    Path copy = target.resolveSibling(target.getFileName() + ".before-" + summary.timestamp());
    DurableFiles.syncFile(Files.copy(target, copy));
    return copy;
  }

  void replaceTarget() throws IOException {
    DurableFiles.syncFile(temporaryFile);
    DurableFiles.moveFile(temporaryFile, target);
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(temporaryFile);
  }

  private boolean lacksShards(List<String> shards) throws IOException {
    try {
      return Files.size(target) == 0 || readSummary(target).missingShards().containsAll(shards);
    } catch (IllegalArgumentException exception) {
      // A damaged export may still have records of the shards.
      return false;
    }
  }

  /** A mistyped FILE may be an invite or a node's file, of which there may be no other copy. */
  private static void checkReplaceable(Path file) throws IOException {
    if (!Files.exists(file)) {
      return;
    }
    checkArgument(
        Files.isRegularFile(file),
        "%s is not a regular file; omit FILE to write to standard output",
        file);
    try (InputStream input = ImportFile.openFile(file)) {
      checkArgument(
          RecordLineWriter.isEmptyOrExport(input),
          "%s exists and is not an export, so it is not replaced; choose another FILE",
          file);
    }
  }
}
