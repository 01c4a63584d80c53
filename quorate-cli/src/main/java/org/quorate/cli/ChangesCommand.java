package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.SyncFailedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ChangeCursor;
import org.quorate.api.ChangeEvent;
import org.quorate.api.ChangePage;
import org.quorate.client.RecordClient;
import org.quorate.client.UnavailableException;
import org.quorate.gateway.json.ChangeForms;
import org.quorate.protocol.ChangeLimits;
import org.quorate.protocol.files.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "changes",
    description = "Print the keys that have changed since the last call. Needs the full invite.",
    footer = {
      "%nPrints JSON lines: {\"key\"}, {\"key_hash\"} for a deletion under any prefix, and {\"reset\"} for a",
      "shard that starts over. A key may repeat. A shard without a quorum keeps its cursor, and",
      "without --follow the exit code is then 1. --timeout limits each page.",
      "%nExample:",
      "  quorate changes --invite network/invite --cursor-file cursor --prefix slot/ --follow"
    })
final class ChangesCommand extends RecordCommand {
  /** After a signal, a page that the reader does not take in this time is cut off. */
  private static final Duration OUTPUT_TIMEOUT = Duration.ofSeconds(5);

  private static final Path OUTPUT_PATH = Path.of("/dev/stdout");

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      required = true,
      description =
          "Holds the cursor, and is replaced after each page. If absent, every key is printed.")
  private Path cursorFile;

  @Option(names = "--prefix", paramLabel = "P", description = "Only the keys that start with P.")
  private String prefix = "";

  @Option(names = "--follow", description = "Poll until SIGINT or SIGTERM.")
  private boolean follows;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      defaultValue = "10s",
      description = "The delay between the polls of --follow. Default: ${DEFAULT-VALUE}.")
  private Duration interval;

  /** Completes with null at a signal. */
  private final CompletableFuture<@Nullable ChangePage> stopSignal = new CompletableFuture<>();

  private @Nullable ChangeCursor cursor;

  @Override
  public Integer call() throws IOException {
    checkArgument(!interval.isZero(), "--interval must be at least 1ms");
    cursor = loadCursor();
    endTornLine();
    return runWithRecordClient(
        client -> {
          if (!follows) {
            return printPoll(client) ? ExitCodes.SUCCESS : ExitCodes.ERROR;
          }
          followChanges(client);
          return ExitCodes.SUCCESS;
        });
  }

  private @Nullable ChangeCursor loadCursor() throws IOException {
    if (Files.notExists(cursorFile)) {
      checkArgument(
          Files.isDirectory(cursorFile.resolveSibling(".")),
          "the directory of --cursor-file %s does not exist",
          cursorFile);
      return null;
    }
    checkArgument(
        Files.isRegularFile(cursorFile), "--cursor-file %s is not a regular file", cursorFile);
    try (InputStream input = new FileInputStream(cursorFile.toFile())) {
      String text = new String(input.readNBytes(2 * ChangeLimits.MAX_CURSOR_LENGTH), UTF_8);
      return new ChangeCursor(text.strip()).restartPoll();
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "--cursor-file " + cursorFile + ": " + exception.getMessage(), exception);
    }
  }

  private void followChanges(RecordClient client) throws IOException {
    var unused =
        StopSignal.installHandlers(OUTPUT_TIMEOUT).thenRun(() -> stopSignal.complete(null));
    // Retries of the first poll would hide a wrong invite.
    printPoll(client);
    while (waitForNextPoll()) {
      try {
        printPoll(client);
      } catch (UnavailableException exception) {
        printError("unavailable: " + exception.getMessage());
      }
    }
  }

  /** Returns false after a signal. */
  private boolean waitForNextPoll() {
    CompletableFuture.anyOf(
            stopSignal,
            new CompletableFuture<Boolean>()
                .completeOnTimeout(true, interval.toMillis(), TimeUnit.MILLISECONDS))
        .join();
    return !stopSignal.isDone();
  }

  /** Returns whether the poll has read every shard. */
  private boolean printPoll(RecordClient client) throws IOException {
    boolean isComplete = true;
    for (ChangePage page = readPage(client); page != null; page = readPage(client)) {
      isComplete &= printEvents(page.changes());
      storeCursor(page.cursor());
      if (!page.hasMore()) {
        return isComplete;
      }
    }
    return false;
  }

  /** Returns null at a signal, which must not wait for an unavailable shard. */
  private @Nullable ChangePage readPage(RecordClient client) {
    try {
      return (ChangePage)
          CompletableFuture.anyOf(
                  stopSignal,
                  CompletableFuture.supplyAsync(() -> client.readChangePage(cursor, prefix)))
              .join();
    } catch (CompletionException exception) {
      Throwables.throwIfUnchecked(requireNonNull(exception.getCause()));
      throw exception;
    }
  }

  /** Flushes {@code events} to the output, and returns false if one names an unavailable shard. */
  private boolean printEvents(List<ChangeEvent> events) throws IOException {
    boolean isComplete = true;
    for (ChangeEvent event : events) {
      if (event.kind() == ChangeEvent.Kind.UNAVAILABLE) {
        isComplete = false;
        printError(
            "unavailable: no quorum of shard \""
                + event.value()
                + "\" answered; it keeps its cursor");
      } else {
        getOutput().print(ChangeForms.formatEvent(event) + "\n");
      }
    }
    if (isOutputClosed()) {
      throw new IOException("the cursor has not advanced past the unwritten keys");
    }
    if (!events.isEmpty()) {
      syncOutputFile();
    }
    return isComplete;
  }

  /** A key that is appended to the line that a failed write has left would be unparsable. */
  private void endTornLine() throws IOException {
    if (Files.isRegularFile(OUTPUT_PATH)
        && Files.isReadable(OUTPUT_PATH)
        && Files.size(OUTPUT_PATH) > 0) {
      try (RandomAccessFile file = new RandomAccessFile(OUTPUT_PATH.toFile(), "r")) {
        file.seek(file.length() - 1);
        if (file.read() != '\n') {
          getOutput().print("\n");
        }
      }
    }
  }

  /** A cursor that survives a power loss must not be ahead of the lines that do. */
  private static void syncOutputFile() throws IOException {
    try {
      if (Files.isRegularFile(OUTPUT_PATH)) {
        FileDescriptor.out.sync();
      }
    } catch (SyncFailedException exception) {
      throw new IOException("cannot sync the output file; the cursor has not advanced", exception);
    }
  }

  private void storeCursor(ChangeCursor next) throws IOException {
    try {
      DurableFiles.replaceFile(cursorFile, (next.text() + "\n").getBytes(UTF_8));
    } catch (IOException exception) {
      throw new IOException(
          "cannot replace --cursor-file " + cursorFile + ": " + exception, exception);
    }
    cursor = next;
  }
}
