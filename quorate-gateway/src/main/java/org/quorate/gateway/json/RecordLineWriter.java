package org.quorate.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.Arrays;
import org.quorate.api.ExportOptions;
import org.quorate.api.ExportSummary;
import org.quorate.api.VersionedValue;

/**
 * Writes an export as JSON Lines: a header, a line for each record and revocation, and a trailer.
 */
public final class RecordLineWriter {
  private final Writer output;

  /** Writes the header to {@code output}, which this class never closes. */
  public RecordLineWriter(Writer output, ExportOptions options) throws IOException {
    this.output = output;
    writeLine(
        json -> {
          json.writeStringField(RecordLineReader.MARKER_FIELD, RecordLineReader.HEADER_MARKER);
          json.writeNumberField(RecordLineReader.FORMAT_FIELD, RecordLineReader.FORMAT_VERSION);
          if (!options.prefix().isEmpty()) {
            json.writeStringField("prefix", options.prefix());
          }
          if (options.since() != null) {
            json.writeNumberField("since", options.since().timestamp());
          }
        });
    output.flush();
  }

  /** Returns whether {@code input} is empty or starts as an export does. */
  public static boolean isEmptyOrExport(InputStream input) throws IOException {
    byte[] expected = ("{\"" + RecordLineReader.MARKER_FIELD + "\"").getBytes(UTF_8);
    byte[] start = input.readNBytes(expected.length);
    return start.length == 0 || Arrays.equals(start, expected);
  }

  /** Writes one record, and throws {@link UncheckedIOException} if the output fails. */
  public void writeRecord(String key, VersionedValue record) {
    try {
      writeLine(json -> JsonForms.writeRecord(json, key, record));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception.getMessage(), exception);
    }
  }

  /**
   * Writes the revocations and the trailer, which marks the export as finished, and flushes the
   * output.
   */
  public void writeTrailer(ExportSummary summary) throws IOException {
    for (String revocation : summary.revocations()) {
      writeLine(json -> json.writeStringField(RecordLineReader.REVOCATION_FIELD, revocation));
    }
    writeLine(
        json -> {
          json.writeStringField(RecordLineReader.MARKER_FIELD, RecordLineReader.TRAILER_MARKER);
          json.writeNumberField(RecordLineReader.COUNT_FIELD, summary.recordCount());
          json.writeNumberField(
              RecordLineReader.REVOCATION_COUNT_FIELD, summary.revocations().size());
          json.writeStringField("network", summary.network());
          json.writeNumberField("timestamp", summary.timestamp());
          JsonForms.writeStrings(json, "missing_shards", summary.missingShards());
        });
    output.flush();
  }

  private void writeLine(JsonForms.FieldWriter<JsonGenerator> fields) throws IOException {
    output.write(JsonForms.formatObject(fields) + "\n");
  }
}
