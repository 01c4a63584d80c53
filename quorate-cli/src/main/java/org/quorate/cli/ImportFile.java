package org.quorate.cli;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.quorate.api.ExportSummary;
import org.quorate.api.VersionedValue;
import org.quorate.gateway.json.RecordLineReader;

/** A checked input of {@code import}. Each iteration reads the file again. */
final class ImportFile implements Iterable<Map.Entry<String, VersionedValue>>, Closeable {
  private final Supplier<InputStream> opener;
  private final Closer streams = Closer.create();
  private final RecordLineReader checkedLines;
  private RecordLineReader latestLines;

  /**
   * Reads the whole file, which {@code opener} opens at its start.
   *
   * @throws IllegalArgumentException if a line is invalid
   */
  ImportFile(Supplier<InputStream> opener) throws IOException {
    this.opener = opener;
    try (InputStream input = opener.get()) {
      checkedLines = new RecordLineReader(input);
      checkedLines.forEachRemaining(record -> {});
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "nothing was imported: " + exception.getMessage(), exception);
    }
    latestLines = checkedLines;
  }

  /** Opens {@code path}, and reports a failure as bad input. */
  static InputStream openFile(Path path) {
    try {
      return new FileInputStream(path.toFile());
    } catch (IOException exception) {
      throw new IllegalArgumentException("cannot read " + exception.getMessage(), exception);
    }
  }

  /** Returns the number of records, repeated keys included. */
  long getRecordCount() {
    return getSections().stream().mapToLong(ExportSummary::recordCount).sum();
  }

  /** See {@link RecordLineReader#hasOnlySelections}. */
  boolean hasOnlySelections() {
    return checkedLines.hasOnlySelections();
  }

  /** Returns the exports in the file. */
  List<ExportSummary> getSummaries() {
    return checkedLines.getSummaries();
  }

  /** See {@link RecordLineReader#getSections}. */
  List<ExportSummary> getSections() {
    return checkedLines.getSections();
  }

  /** Returns the line number of the latest record of the latest iteration. */
  long getLineNumber() {
    return latestLines.getLineNumber();
  }

  @Override
  public Iterator<Map.Entry<String, VersionedValue>> iterator() {
    latestLines = new RecordLineReader(streams.register(opener.get()));
    return latestLines;
  }

  @Override
  public void close() throws IOException {
    streams.close();
  }
}
