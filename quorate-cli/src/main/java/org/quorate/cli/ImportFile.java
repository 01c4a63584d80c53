package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.quorate.api.VersionedValue;
import org.quorate.gateway.json.RecordLineReader;

/** A checked input of {@code import}, of which one line for each key applies. */
final class ImportFile {
  private record Line(long number, long version) {
    /** The later line wins, unless both have versions and its version is the lower one. */
    Line selectLine(Line later) {
      return later.version != 0 && later.version < version ? this : later;
    }
  }

  private final Path path;
  private final long recordCount;

  /** The line that applies, for each key that may be repeated. */
  private final Map<HashCode, Line> selectedLines = new HashMap<>();

  /**
   * Reads the whole file. It holds 8 bytes for each key, so that millions fit in a small heap.
   *
   * @throws IllegalArgumentException if a line is invalid
   */
  ImportFile(Path path) throws IOException {
    this.path = path;
    LongStream.Builder builder = LongStream.builder();
    readLines(lines -> lines.forEachRemaining(record -> builder.add(hashKey(record).asLong())));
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

  /**
   * Passes one record for each key to {@code consumer}.
   *
   * @param repeatedKeyListener gets the key and the line number of each other record
   */
  void readRecords(
      Consumer<Iterator<Map.Entry<String, VersionedValue>>> consumer,
      ObjLongConsumer<String> repeatedKeyListener)
      throws IOException {
    readLines(
        lines ->
            consumer.accept(
                Streams.stream(lines)
                    .filter(
                        record -> {
                          Line selected = selectedLines.get(hashKey(record));
                          if (selected == null || selected.number() == lines.getLineNumber()) {
                            return true;
                          }
                          repeatedKeyListener.accept(record.getKey(), lines.getLineNumber());
                          return false;
                        })
                    .iterator()));
  }

  private void selectLines(RecordLineReader lines, long[] repeatedHashes) {
    while (lines.hasNext()) {
      Map.Entry<String, VersionedValue> record = requireNonNull(lines.next());
      HashCode hash = hashKey(record);
      if (Arrays.binarySearch(repeatedHashes, hash.asLong()) >= 0) {
        Line line = new Line(lines.getLineNumber(), record.getValue().getVersion());
        selectedLines.merge(hash, line, Line::selectLine);
      }
    }
  }

  private void readLines(Consumer<RecordLineReader> consumer) throws IOException {
    try (InputStream input = openFile(path)) {
      consumer.accept(new RecordLineReader(input));
    }
  }

  private static HashCode hashKey(Map.Entry<String, VersionedValue> record) {
    return Hashing.sha256().hashString(record.getKey(), UTF_8);
  }
}
