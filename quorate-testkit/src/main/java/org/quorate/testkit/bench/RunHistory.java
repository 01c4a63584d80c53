package org.quorate.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.testkit.history.HistoryWriter;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.workload.Share;

/**
 * The history of one run: checked in memory if it is complete, and optionally written to a file.
 */
public final class RunHistory implements Consumer<Operation>, Closeable {
  private final @Nullable HistoryWriter writer;
  private final @Nullable HistoryAnalysis analysis;

  /** Creates the history of {@code share}. Only a run's sole share can be checked by itself. */
  public RunHistory(@Nullable Path file, Share share) throws IOException {
    try {
      writer = file == null ? null : new HistoryWriter(file);
    } catch (IOException exception) {
      throw new IOException("cannot write the history: " + exception, exception);
    }
    analysis = share.count() == 1 ? new HistoryAnalysis(Duration.ZERO) : null;
  }

  @Override
  public void accept(Operation operation) {
    if (writer != null) {
      writer.accept(operation);
    }
    if (analysis != null) {
      analysis.accept(operation);
    }
  }

  /** Passes the buffered operations to the file. */
  public void flush() throws IOException {
    if (writer != null) {
      writer.flush();
    }
  }

  /** Checks the history, once it has ended, and returns the report of {@code result}. */
  public JsonNode createReport(ShareResult result) {
    return analysis == null
        ? Report.createReport(result, null)
        : analysis.createReport(result, List.of());
  }

  @Override
  public void close() throws IOException {
    if (writer != null) {
      writer.close();
    }
  }
}
