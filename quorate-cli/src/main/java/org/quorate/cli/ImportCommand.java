package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.quorate.api.ForbiddenException;
import org.quorate.client.ClientOptions;
import org.quorate.client.ImportCounts;
import org.quorate.client.ImportMode;
import org.quorate.client.QuorateClient;
import org.quorate.gateway.json.JsonForms;
import org.quorate.protocol.files.TemporaryFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = "Write the records in a JSON Lines file, such as an export.",
    footer = {
      "%nEach line is like {\"key\": \"deposit/ada\", \"value\": \"50\"}. By default only keys that",
      "were never written are imported, so an import is safe to interrupt and to run again. The",
      "whole input is checked before the first write. Skipped and repeated keys are named.",
      "%nExample:",
      "  quorate import --invite network/invite backup.jsonl"
    })
final class ImportCommand extends ClientCommand {
  private static final int BAR_WIDTH = 30;
  private static final int MAX_JSON_KEY_COUNT = 1_000;
  private static final long REDRAW_INTERVAL_NANOS = 100_000_000;

  @Parameters(paramLabel = "FILE", defaultValue = "-", description = "Default: standard input.")
  private Path file;

  @Option(
      names = "--overwrite",
      description = "Replace every stored record that differs, and restore deleted ones.")
  private boolean overwritesAll;

  @Option(
      names = "--overwrite-older",
      description = "Replace only the stored records whose version is below that of their line.")
  private boolean overwritesOlder;

  @Option(
      names = "--keep-closed",
      description = "Leave the shards that await an import closed, for a further one.")
  private boolean keepsClosed;

  @Option(
      names = "--progress",
      negatable = true,
      description = "Draw a progress bar on standard error. Default: only on a terminal.")
  private boolean showsProgress = System.console() != null;

  private final List<String> skippedKeys = new ArrayList<>();
  private final List<String> repeatedKeys = new ArrayList<>();
  private long totalCount;
  private long repeatedCount;
  private long redrawNanos = System.nanoTime();
  private volatile ImportCounts counts = ImportCounts.ZERO;

  @Mixin private TemporaryDirectoryOption temporaryDirectory;

  @Override
  ClientOptions createOptions() {
    return super.createOptions().withTemporaryDirectory(temporaryDirectory.selectDirectory(file));
  }

  @Override
  public Integer call() throws IOException {
    checkArgument(
        !(overwritesAll && overwritesOlder), "pass only one of --overwrite and --overwrite-older");
    return runWithClient(
        client -> {
          if (Files.isRegularFile(file) && !isStandardInput()) {
            return importFile(client, Files.size(file), () -> ImportFile.openFile(file));
          }
          // The input is read several times, which a pipe does not allow.
          try (InputStream input = isStandardInput() ? System.in : ImportFile.openFile(file);
              TemporaryFile copy = new TemporaryFile(temporaryDirectory.selectDirectory(file))) {
            return importFile(client, input.transferTo(copy), copy::openInput);
          }
        });
  }

  private boolean isStandardInput() {
    return file.toString().equals("-");
  }

  private int importFile(QuorateClient client, long byteCount, Supplier<InputStream> opener)
      throws IOException {
    checkArgument(
        byteCount > 0, "the input is empty; even the export of an empty store has 2 lines");
    try (ImportFile input = new ImportFile(opener)) {
      return importRecords(client, input);
    }
  }

  private int importRecords(QuorateClient client, ImportFile input) throws IOException {
    totalCount = input.getRecordCount();
    // The import uses sockets of its own, so this tells whether the invite reaches any node.
    client.createTransactionId();
    long generation =
        keepsClosed || input.hasOnlySelections() ? 0 : ShardOpening.findLatestGeneration(client);
    if (!keepsClosed) {
      ShardOpening.checkOrigin(client, input.getSummaries());
    }
    input
        .getSummaries()
        .forEach(summary -> TextForms.describeMissingShards(summary).ifPresent(this::printError));
    try (ShutdownHook unused = new ShutdownHook(this::reportStop)) {
      client
          .getOperatorCalls()
          .importRecords(
              input,
              input.getSections(),
              getMode(),
              this::reportProgress,
              this::reportSkippedKey,
              (key, isRepeated) -> {
                if (isRepeated) {
                  reportRepeatedKey(key, input.getLineNumber());
                } else {
                  totalCount--;
                }
              });
    } catch (RuntimeException exception) {
      if (!(exception instanceof IllegalArgumentException
          || exception instanceof ForbiddenException)) {
        reportStop();
      }
      throw exception;
    }
    printResult(
        () -> JsonForms.formatImport(counts, repeatedCount, skippedKeys, repeatedKeys),
        () ->
            "%s records: %s written, %s unchanged, %s skipped, %s repeated"
                .formatted(
                    totalCount,
                    counts.writtenCount(),
                    counts.unchangedCount(),
                    counts.skippedCount(),
                    repeatedCount));
    if (counts.skippedCount() > 0) {
      printError(
          "the skipped keys have other values or are deleted; --overwrite replaces them, and so undoes any commit to them since the export");
    }
    if (input.hasOnlySelections()) {
      if (!client.getOperatorCalls().getStatusOfAllNodes().findClosedConfigurations().isEmpty()) {
        printError(
            "this is not a full export, so closed shards stay closed; run 'quorate recover --invite FILE --open' once they are loaded");
      }
    } else if (!keepsClosed) {
      ShardOpening.openShards(client, generation, getErrors()::println);
    }
    return ExitCodes.SUCCESS;
  }

  private ImportMode getMode() {
    if (overwritesAll) {
      return ImportMode.OVERWRITE;
    }
    return overwritesOlder ? ImportMode.OVERWRITE_OLDER : ImportMode.CREATE;
  }

  private void reportSkippedKey(String key) {
    reportKey(skippedKeys, "skipped key", key);
  }

  private void reportRepeatedKey(String key, long lineNumber) {
    repeatedCount++;
    reportKey(repeatedKeys, "ignored line " + lineNumber + " of repeated key", key);
  }

  private void reportKey(List<String> jsonKeys, String description, String key) {
    if (jsonKeys.size() < MAX_JSON_KEY_COUNT) {
      jsonKeys.add(key);
    }
    if (showsProgress) {
      // Erases the progress bar.
      getErrors().print("\r\033[K");
    }
    printError(description + " \"" + TextForms.escapeText(key) + "\"");
  }

  private void reportProgress(ImportCounts latest) {
    counts = latest;
    long doneCount = latest.getTotalCount() + repeatedCount;
    if (showsProgress && (doneCount == totalCount || System.nanoTime() - redrawNanos >= 0)) {
      redrawNanos = System.nanoTime() + REDRAW_INTERVAL_NANOS;
      int filledWidth = (int) Math.min(BAR_WIDTH * doneCount / Math.max(totalCount, 1), BAR_WIDTH);
      getErrors()
          .printf(
              "\r[%s%s] %s of %s records%s",
              "#".repeat(filledWidth),
              " ".repeat(BAR_WIDTH - filledWidth),
              doneCount,
              totalCount,
              doneCount == totalCount ? "\n" : "");
    }
  }

  private void reportStop() {
    if (showsProgress) {
      getErrors().println();
    }
    printError(
        "the import stopped with at least %s of %s records done; run it again to finish"
            .formatted(counts.getTotalCount(), totalCount));
  }
}
