package org.quorate.cli;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ExportSummary;
import org.quorate.api.HashedKeys;
import org.quorate.api.VersionedValue;
import org.quorate.gateway.json.RecordLineReader;
import org.quorate.protocol.Keys;

/** A checked input of {@code import}, of which one line for each key applies. */
final class ImportFile {
  /**
   * {@code maxVersion} is the highest version of this line and the earlier ones of its key. {@code
   * key} is a text if one of those lines has it.
   */
  private record Line(long number, long maxVersion, String key) {
    /** The later line wins, unless it has a version and an earlier line has a higher one. */
    Line selectLine(Line later) {
      String text = HashedKeys.isHashedKey(key) ? later.key : key;
      return later.maxVersion != 0 && later.maxVersion < maxVersion
          ? new Line(number, maxVersion, text)
          : new Line(later.number, Math.max(maxVersion, later.maxVersion), text);
    }
  }

  private final Path path;
  private final long recordCount;
  private boolean hasOnlySelections;
  private final List<ExportSummary> summaries = new ArrayList<>();

  /** The line that applies, for each key that may be repeated. */
  private final Map<ByteString, Line> selectedLines = new HashMap<>();

  /**
   * Reads the whole file. It holds 8 bytes for each key, so that millions fit in a small heap.
   *
   * @throws IllegalArgumentException if a line is invalid
   */
  ImportFile(Path path) throws IOException {
    this.path = path;
    LongStream.Builder builder = LongStream.builder();
    readLines(
        lines -> {
          lines.forEachRemaining(record -> builder.add(hashKey(record.getKey()).asLong()));
          summaries.addAll(lines.getSummaries());
          if (!lines.getOtherRevocations().isEmpty()) {
            summaries.add(new ExportSummary("", 0, "", List.of(), 0, lines.getOtherRevocations()));
          }
          hasOnlySelections = lines.hasOnlySelections();
        });
    long[] hashes = builder.build().sorted().toArray();
    recordCount = hashes.length;
    long[] repeatedHashes =
        IntStream.range(1, hashes.length)
            .filter(index -> hashes[index] == hashes[index - 1])
            .mapToLong(index -> hashes[index])
            .toArray();
    if (repeatedHashes.length > 0) {
      readLines(lines -> selectLines(lines, repeatedHashes));
    }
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
    return recordCount;
  }

  /** See {@link RecordLineReader#hasOnlySelections}. */
  boolean hasOnlySelections() {
    return hasOnlySelections;
  }

  /** Returns the exports in the file, and one of no network for any revocations outside them. */
  List<ExportSummary> getSummaries() {
    return summaries;
  }

  /**
   * Passes one record for each key to {@code consumer}.
   *
   * @param repeatedKeyListener gets the key and the line number of each other record
   * @param deletionFilter tells, for an export's prefix and a hashed key, whether to apply it
   */
  void readRecords(
      Consumer<Iterator<Map.Entry<String, VersionedValue>>> consumer,
      ObjLongConsumer<String> repeatedKeyListener,
      BiPredicate<String, String> deletionFilter)
      throws IOException {
    readLines(
        lines ->
            consumer.accept(
                Streams.stream(lines)
                    .filter(
                        record -> {
                          Line selected = findSelectedLine(record.getKey());
                          if (selected == null || selected.number() == lines.getLineNumber()) {
                            return lines.getPrefix().isEmpty()
                                || !HashedKeys.isHashedKey(record.getKey())
                                || deletionFilter.test(lines.getPrefix(), record.getKey());
                          }
                          repeatedKeyListener.accept(record.getKey(), lines.getLineNumber());
                          return false;
                        })
                    .map(this::restoreKeyText)
                    .iterator()));
  }

  private @Nullable Line findSelectedLine(String key) {
    return selectedLines.isEmpty() ? null : selectedLines.get(identifyRecord(key));
  }

  private static ByteString identifyRecord(String key) {
    return Keys.computeKeyHash(Keys.encodeKey(key));
  }

  /** A network of another layout needs the text of a deleted key for its position. */
  private Map.Entry<String, VersionedValue> restoreKeyText(
      Map.Entry<String, VersionedValue> record) {
    Line selected = findSelectedLine(record.getKey());
    return selected == null ? record : Map.entry(selected.key(), record.getValue());
  }

  private void selectLines(RecordLineReader lines, long[] repeatedHashes) {
    while (lines.hasNext()) {
      Map.Entry<String, VersionedValue> record = requireNonNull(lines.next());
      HashCode hash = hashKey(record.getKey());
      if (Arrays.binarySearch(repeatedHashes, hash.asLong()) >= 0) {
        Line line =
            new Line(lines.getLineNumber(), record.getValue().getVersion(), record.getKey());
        selectedLines.merge(identifyRecord(record.getKey()), line, Line::selectLine);
      }
    }
  }

  private void readLines(Consumer<RecordLineReader> consumer) throws IOException {
    try (InputStream input = openFile(path)) {
      consumer.accept(new RecordLineReader(input));
    }
  }

  /** Returns the same hash for a key and for its hashed key in any layout. */
  static HashCode hashKey(String key) {
    return HashCode.fromBytes(Keys.computeKeyHash(Keys.encodeKey(key)).toByteArray());
  }
}
