package org.quorate.gateway.json;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.base.CharMatcher;
import com.google.common.collect.AbstractIterator;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.util.Base64;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.VersionedValue;

/**
 * Reads records from JSON Lines in UTF-8, and checks that each export in them is complete. A record
 * with no version gets version 0.
 *
 * <p>Iteration throws {@link IllegalArgumentException}, which names the line, for invalid input,
 * and {@link UncheckedIOException} if the input fails.
 */
public final class RecordLineReader extends AbstractIterator<Map.Entry<String, VersionedValue>> {
  static final String MARKER_FIELD = "quorate_export";
  static final String HEADER_MARKER = "start";
  static final String TRAILER_MARKER = "end";
  static final String COUNT_FIELD = "record_count";
  static final String FORMAT_FIELD = "format_version";
  static final int FORMAT_VERSION = 1;

  /** The largest record fits even if every byte is a 6-byte escape. */
  private static final int MAX_LINE_BYTES = 2 * 1024 * 1024;

  private final InputStream input;
  private final CharsetDecoder decoder = UTF_8.newDecoder();
  private final byte[] buffer = new byte[64 * 1024];
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private int bufferStart;
  private int bufferEnd;
  private long lineNumber;

  /** The line of the header that has no trailer yet, or 0. */
  private long headerLineNumber;

  private long exportedCount;

  /** Reads from {@code input}, which this class never closes. */
  public RecordLineReader(InputStream input) {
    this.input = input;
  }

  /** Returns the number of the latest line that was read, from 1. */
  public long getLineNumber() {
    return lineNumber;
  }

  @Override
  protected Map.@Nullable Entry<String, VersionedValue> computeNext() {
    try {
      while (readLine()) {
        Map.Entry<String, VersionedValue> record = parseLine();
        if (record != null) {
          exportedCount++;
          return record;
        }
      }
      lineNumber--;
      checkExportEnded();
      return endOfData();
    } catch (CharacterCodingException exception) {
      throw createError("invalid UTF-8; convert the input to UTF-8", exception);
    } catch (JsonProcessingException | IllegalArgumentException exception) {
      throw createError(JsonTokens.describeCause(exception), exception);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception.getMessage(), exception);
    }
  }

  private boolean readLine() throws IOException {
    lineNumber++;
    line.reset();
    while (true) {
      if (bufferStart == bufferEnd) {
        bufferStart = 0;
        bufferEnd = Math.max(input.read(buffer), 0);
        if (bufferEnd == 0) {
          return line.size() > 0;
        }
      }
      int index = bufferStart;
      while (index < bufferEnd && buffer[index] != '\n') {
        index++;
      }
      line.write(buffer, bufferStart, index - bufferStart);
      checkArgument(
          line.size() <= MAX_LINE_BYTES, "more than %s bytes, which is the limit", MAX_LINE_BYTES);
      bufferStart = Math.min(index + 1, bufferEnd);
      if (index < bufferEnd) {
        return true;
      }
    }
  }

  /** Returns the record of the current line, or null for an empty line, a header or a trailer. */
  private Map.@Nullable Entry<String, VersionedValue> parseLine() throws IOException {
    String text = decoder.decode(ByteBuffer.wrap(line.toByteArray())).toString();
    try (JsonParser parser =
        JsonTokens.FACTORY.createParser(CharMatcher.is('\uFEFF').trimLeadingFrom(text))) {
      if (parser.nextToken() == null) {
        return null;
      }
      Fields fields = new Fields(new JsonTokens(parser));
      fields.tokens.readObject(fields::readField);
      checkArgument(parser.nextToken() == null, "unexpected content after the object");
      if (fields.marker != null && fields.key == null && !fields.hasValue) {
        handleMarker(fields.marker, fields.recordCount);
        return null;
      }
      return fields.createRecord();
    }
  }

  private void handleMarker(String marker, long recordCount) {
    if (marker.equals(HEADER_MARKER)) {
      checkExportEnded();
      headerLineNumber = lineNumber;
      exportedCount = 0;
      return;
    }
    checkArgument(
        marker.equals(TRAILER_MARKER), "field \"%s\": expected start or end", MARKER_FIELD);
    checkArgument(headerLineNumber != 0, "the end of an export whose first line is missing");
    checkArgument(
        recordCount == exportedCount,
        "the export has %s records, but its last line counts %s",
        exportedCount,
        recordCount);
    headerLineNumber = 0;
  }

  private void checkExportEnded() {
    checkArgument(
        headerLineNumber == 0,
        "the export is incomplete: its last line is missing; to import it anyway, remove line %s",
        headerLineNumber);
  }

  private IllegalArgumentException createError(String description, Exception cause) {
    return new IllegalArgumentException(
        "line " + lineNumber + ": " + CharMatcher.javaIsoControl().replaceFrom(description, '?'),
        cause);
  }

  /** The fields of one line. */
  private static final class Fields {
    private final JsonTokens tokens;
    private @Nullable String key;
    private long version;
    private boolean hasValue;
    private @Nullable ByteString value;
    private @Nullable String marker;
    private long recordCount;

    Fields(JsonTokens tokens) {
      this.tokens = tokens;
    }

    void readField(String name) throws IOException {
      try {
        switch (name) {
          case "key" -> key = tokens.readString("a string");
          case "version" -> {
            version = tokens.readInteger();
            checkArgument(version > 0, "expected at least 1, got %s", version);
          }
          case "value" ->
              setValue(
                  tokens.isNull()
                      ? null
                      : ByteString.copyFromUtf8(tokens.readString("a string or null")));
          case "value_base64" ->
              setValue(
                  ByteString.copyFrom(
                      Base64.getDecoder().decode(tokens.readString("a base64 string"))));
          case MARKER_FIELD -> marker = tokens.readString("a string");
          case COUNT_FIELD -> recordCount = tokens.readInteger();
          case FORMAT_FIELD -> {
            long formatVersion = tokens.readInteger();
            checkArgument(
                formatVersion == FORMAT_VERSION,
                "the export has format version %s; this release reads version %s",
                formatVersion,
                FORMAT_VERSION);
          }
          default ->
              throw JsonTokens.createUnknownFieldError("key, version, value or value_base64");
        }
      } catch (IllegalArgumentException exception) {
        throw new IllegalArgumentException(
            "field \"" + JsonTokens.abbreviateText(name) + "\": " + exception.getMessage(),
            exception);
      }
    }

    Map.Entry<String, VersionedValue> createRecord() {
      if (key == null) {
        throw new IllegalArgumentException("missing field \"key\"");
      }
      checkArgument(hasValue, "missing field \"value\" or \"value_base64\"");
      VersionedValue record = new VersionedValue(version, value);
      Limits.checkImportedRecord(key, record);
      return Map.entry(key, record);
    }

    private void setValue(@Nullable ByteString bytes) {
      checkArgument(!hasValue, "expected only one of value and value_base64");
      hasValue = true;
      value = bytes;
    }
  }
}
