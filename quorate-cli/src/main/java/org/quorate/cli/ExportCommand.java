package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ExportOptions;
import org.quorate.api.ExportSummary;
import org.quorate.client.ClientOptions;
import org.quorate.client.QuorateClient;
import org.quorate.gateway.json.JsonForms;
import org.quorate.gateway.json.RecordLineWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description = "Write a transaction-consistent snapshot of the records as JSON Lines.",
    footer = {
      "%nTransactions continue meanwhile. FILE is replaced only by a finished export, whose last",
      "line counts its records. --timeout limits each step, not the whole export.",
      "%nExample:",
      "  quorate export --invite network/invite backup.jsonl",
      "  quorate export --invite network/invite --since backup.jsonl changes.jsonl"
    })
final class ExportCommand extends ClientCommand {

  @Parameters(
      paramLabel = "FILE",
      defaultValue = "-",
      description = "Created owner-only. Default: standard output.")
  private Path file;

  @Option(
      names = "--prefix",
      paramLabel = "P",
      description = "Only the keys that start with P. Default: the prefix of --since, or all keys.")
  private @Nullable String prefix;

  @Option(
      names = "--since",
      paramLabel = "EXPORT_FILE",
      description = "Only the records that were written or deleted since that export.")
  private @Nullable Path sinceFile;

  @Option(
      names = "--allow-partial",
      description = "Leave out, and name, the shards that stay unavailable for --timeout.")
  private boolean allowsPartial;

  @Mixin private TemporaryDirectoryOption temporaryDirectory;

  @Override
  ClientOptions createOptions() {
    return super.createOptions().withTemporaryDirectory(temporaryDirectory.selectDirectory(file));
  }

  @Override
  public Integer call() throws IOException {
    ExportSummary since = sinceFile == null ? null : readEarlierExport(sinceFile);
    ExportOptions options =
        new ExportOptions(
            Objects.requireNonNullElse(prefix, since == null ? "" : since.prefix()),
            since,
            allowsPartial);
    return runWithClient(
        client -> {
          ExportSummary summary =
              file.toString().equals("-")
                  ? writeStandardOutput(client, options)
                  : writeFile(client, options);
          TextForms.describeMissingShards(summary).ifPresent(this::printError);
          return ExitCodes.SUCCESS;
        });
  }

  private ExportSummary readEarlierExport(Path earlierFile) throws IOException {
    ExportSummary earlier = ExportFile.readSummary(earlierFile);

    checkArgument(
        !Files.exists(file) || !Files.isSameFile(file, earlierFile),
        "the changes since %s would replace that export; choose another FILE",
        earlierFile);
    return earlier;
  }

  private ExportSummary writeFile(QuorateClient client, ExportOptions options) throws IOException {
    ExportSummary summary;
    try (ExportFile export = new ExportFile(file)) {
      try (FileChannel output = export.openChannel()) {
        summary = writeExport(client, options, output);
      }
      Path previous = export.preserveTarget(summary);
      if (previous != null) {
        printError(
            "the previous export has shards that this one lacks, and is kept as " + previous);
      }
      export.replaceTarget();
    }
    printResult(
        () -> JsonForms.formatExport(summary),
        () -> "exported " + summary.recordCount() + " records");
    return summary;
  }

  /** Standard output cannot be rewound when the export starts over, so a file comes first. */
  private ExportSummary writeStandardOutput(QuorateClient client, ExportOptions options)
      throws IOException {
    Path spool =
        Files.createTempFile(temporaryDirectory.selectDirectory(file), "quorate-export", ".jsonl");
    try (FileChannel channel = FileChannel.open(spool, READ, WRITE, DELETE_ON_CLOSE)) {
      ExportSummary summary = writeExport(client, options, channel);
      Channels.newReader(channel.position(0), UTF_8).transferTo(getOutput());
      if (isOutputClosed()) {
        throw new IOException("the export is incomplete: cannot write to standard output");
      }
      return summary;
    }
  }

  private ExportSummary writeExport(
      QuorateClient client, ExportOptions options, FileChannel channel) throws IOException {
    AtomicReference<RecordLineWriter> lines = new AtomicReference<>(startLines(channel, options));
    ExportSummary summary =
        client.exportRecords(
            options,
            (key, record) -> requireNonNull(lines.get()).writeRecord(key, record),
            () -> {
              printError("owners have stopped or restarted; starting over with a new snapshot");
              lines.set(startLines(channel, options));
            });
    requireNonNull(lines.get()).writeTrailer(summary);
    return summary;
  }

  private static RecordLineWriter startLines(FileChannel channel, ExportOptions options) {
    try {
      OutputStream output = Channels.newOutputStream(channel.truncate(0));
      return new RecordLineWriter(new OutputStreamWriter(output, UTF_8), options);
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot write the export: " + exception.getMessage(), exception);
    }
  }
}
