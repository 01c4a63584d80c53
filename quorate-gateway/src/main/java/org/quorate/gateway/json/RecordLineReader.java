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
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ExportSummary;
import org.quorate.api.HashedKeys;
import org.quorate.api.Limits;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Credentials;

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
  static final String REVOCATION_FIELD = "revocation";
  static final String REVOCATION_COUNT_FIELD = "revocation_count";
  static final int FORMAT_VERSION = 3;

  private static final String ETCD_ADVICE =
      "this is etcd's JSON, whose keys and values are base64; convert it with jq -c '(.kvs // [.])[] | {key_base64: .key, value_base64: (.value // \"\")}'";
  private static final String CONSUL_ADVICE =
      "this is Consul's JSON, whose values are base64; convert it with jq -c '{key, value_base64: .value}'";

  /** The largest record fits even if every byte is a 6-byte escape. */
  private static final int MAX_LINE_BYTES = 2 * 1024 * 1024;

  /**
   * The most that nodes store: 250,000 each for a full invite and for the one that it replaces,
   * with room for outdated ones.
   */
  private static final int MAX_REVOCATION_COUNT = 1_000_000;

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
  private boolean isIncrement;
  private boolean hasFullExport;
  private String prefix = "";
  private final List<ExportSummary> summaries = new ArrayList<>();
  private final List<ExportSummary> sections = new ArrayList<>();
  private final List<String> exportedRevocations = new ArrayList<>();

  /** The exports of a chain repeat their revocations. */
  private final Map<String, String> distinctRevocations = new HashMap<>();

  /** Reads from {@code input}, which this class never closes. */
  public RecordLineReader(InputStream input) {
    this.input = input;
  }

  /** Returns the number of the latest line that was read, from 1. */
  public long getLineNumber() {
    return lineNumber;
  }

  /** Returns the exports that have ended so far. One of format version 1 has the timestamp 0. */
  public List<ExportSummary> getSummaries() {
    return summaries;
  }

  /**
   * Returns the exports that have ended so far, and an export of no network for each sequence of
   * records and revocations outside them, in input order.
   */
  public List<ExportSummary> getSections() {
    return sections;
  }

  /** Returns whether no export so far had its whole store. Lines outside an export are no proof. */
  public boolean hasOnlySelections() {
    return !hasFullExport;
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
      endOtherSection();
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
      checkArgument(
          !parser.isExpectedStartArrayToken(),
          "expected an object, got an array; convert it to one object a line with jq -c '.[]'");
      Fields fields = new Fields(new JsonTokens(parser));
      fields.tokens.readObject(fields::readField);
      checkArgument(
          parser.nextToken() == null,
          "unexpected content after the object; end each record with a line feed");
      if (fields.revocation != null) {
        checkArgument(fields.fieldCount == 1, "a revocation cannot have other fields");
        addRevocation(fields.revocation);
        return null;
      }
      if (fields.marker != null && fields.key == null && !fields.hasValue) {
        handleMarker(fields.marker, fields);
        return null;
      }
      // Only an export of a store from release 0.1.0 can have a higher version.
      checkArgument(
          headerLineNumber != 0 || fields.version <= Limits.MAX_IMPORTED_VERSION,
          "version %s is outside [0, %s]",
          fields.version,
          Limits.MAX_IMPORTED_VERSION);
      return fields.createRecord();
    }
  }

  private void addRevocation(String revocation) {
    exportedRevocations.add(distinctRevocations.computeIfAbsent(revocation, Function.identity()));
    checkArgument(
        Math.max(exportedRevocations.size(), distinctRevocations.size()) <= MAX_REVOCATION_COUNT,
        "more than %s revocations, which is the limit",
        MAX_REVOCATION_COUNT);
  }

  private void handleMarker(String marker, Fields fields) {
    if (marker.equals(HEADER_MARKER)) {
      endOtherSection();
      headerLineNumber = lineNumber;
      prefix = fields.prefix;
      isIncrement = fields.since != 0;
      return;
    }
    checkArgument(
        marker.equals(TRAILER_MARKER), "field \"%s\": expected start or end", MARKER_FIELD);
    checkArgument(headerLineNumber != 0, "the end of an export whose first line is missing");
    checkArgument(
        fields.recordCount == exportedCount,
        "the export has %s records, but its last line counts %s",
        exportedCount,
        fields.recordCount);
    checkArgument(
        fields.revocationCount == exportedRevocations.size(),
        "the export has %s revocations, but its last line counts %s",
        exportedRevocations.size(),
        fields.revocationCount);
    hasFullExport |= prefix.isEmpty() && !isIncrement && fields.missingShards.isEmpty();
    summaries.add(endSection(fields.network, fields.timestamp, fields.missingShards));
    headerLineNumber = 0;
    prefix = "";
  }

  private ExportSummary endSection(String network, long timestamp, List<String> missingShards) {
    ExportSummary section =
        new ExportSummary(
            network, timestamp, prefix, missingShards, exportedCount, exportedRevocations);
    sections.add(section);
    exportedCount = 0;
    exportedRevocations.clear();
    return section;
  }

  private void endOtherSection() {
    checkArgument(
        headerLineNumber == 0,
        "the export is incomplete: its last line is missing; to import it anyway, remove line %s",
        headerLineNumber);
    if (exportedCount > 0 || !exportedRevocations.isEmpty()) {
      endSection(/* network= */ "", /* timestamp= */ 0, List.of());
    }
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
    private @Nullable String revocation;
    private int fieldCount;
    private long recordCount;
    private long revocationCount;
    private String prefix = "";
    private String network = "";
    private long timestamp;
    private long since;
    private final List<String> missingShards = new ArrayList<>();
    private @Nullable String markerFieldName;

    Fields(JsonTokens tokens) {
      this.tokens = tokens;
    }

    void readField(String name) throws IOException {
      fieldCount++;
      try {
        switch (name) {
          case "key" -> setKey(tokens.readString("a string"));
          case "key_hash" -> setKey(HashedKeys.parseHash(tokens.readString("a string")));
          case "key_base64" -> {
            ByteString bytes = readBase64();
            checkArgument(bytes.isValidUtf8(), "the decoded key is not UTF-8");
            setKey(bytes.toStringUtf8());
          }
          case "version" -> {
            version = tokens.readInteger();
            checkArgument(version > 0, "expected at least 1, got %s", version);
          }
          case "value" ->
              setValue(
                  tokens.isNull()
                      ? null
                      : ByteString.copyFromUtf8(tokens.readString("a string or null")));
          case "value_base64" -> setValue(readBase64());
          case REVOCATION_FIELD -> {
            revocation = tokens.readString("a base64 string");
            Credentials.decodeRevocation(revocation);
          }
          case "header", "kvs", "create_revision", "mod_revision", "lease" ->
              throw new IllegalArgumentException(ETCD_ADVICE);
          case "flags" -> throw new IllegalArgumentException(CONSUL_ADVICE);
          default -> readMarkerField(name);
        }
      } catch (IllegalArgumentException exception) {
        throw new IllegalArgumentException(
            "field \"" + JsonTokens.abbreviateText(name) + "\": " + exception.getMessage(),
            exception);
      }
    }

    private void readMarkerField(String name) throws IOException {
      markerFieldName = name;
      switch (name) {
        case MARKER_FIELD -> marker = tokens.readString("a string");
        case COUNT_FIELD -> recordCount = tokens.readInteger();
        case REVOCATION_COUNT_FIELD -> revocationCount = tokens.readInteger();
        case "prefix" -> prefix = tokens.readString("a string");
        case "since" -> since = tokens.readInteger();
        case "network" -> network = tokens.readString("a string");
        case "timestamp" -> timestamp = tokens.readInteger();
        case "missing_shards" -> tokens.readStrings("shard", missingShards::add);
        case FORMAT_FIELD -> {
          long formatVersion = tokens.readInteger();
          checkArgument(
              formatVersion >= 1 && formatVersion <= FORMAT_VERSION,
              "the export has format version %s; this release reads versions 1 to %s",
              formatVersion,
              FORMAT_VERSION);
        }
        default ->
            throw JsonTokens.createUnknownFieldError(
                "key and value for plain text, key_base64 and value_base64 for base64, or version");
      }
    }

    private ByteString readBase64() throws IOException {
      return ByteString.copyFrom(Base64.getDecoder().decode(tokens.readString("a base64 string")));
    }

    private void setKey(String text) {
      checkArgument(key == null, "expected only one of key, key_base64 and key_hash");
      key = text;
    }

    Map.Entry<String, VersionedValue> createRecord() {
      if (key == null) {
        throw new IllegalArgumentException("missing field \"key\"");
      }
      checkArgument(
          markerFieldName == null, "a record cannot have the field \"%s\"", markerFieldName);
      checkArgument(hasValue, "missing field \"value\" or \"value_base64\"");
      VersionedValue record =
          new VersionedValue(version, value == null ? null : value.toByteArray());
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
