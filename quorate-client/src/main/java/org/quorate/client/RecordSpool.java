package org.quorate.client;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.files.TemporaryFile;
import org.quorate.protocol.wire.Record;

/** Holds the records of an export or an import: in memory, and then in a temporary file. */
final class RecordSpool implements AutoCloseable {
  private static final int MAX_MEMORY_BYTES = 4 << 20;
  private static final int BUFFER_BYTES = 64 << 10;

  private final Path directory;
  private final int maxMemoryBytes;

  /** The rows that follow those in {@link #file}. */
  private final ByteString.Output buffer = ByteString.newOutput();

  private @Nullable TemporaryFile file;
  private long rowCount;

  /** Creates a spool whose file, if it needs one, is in {@code directory}. */
  RecordSpool(Path directory) {
    this(directory, MAX_MEMORY_BYTES);
  }

  private RecordSpool(Path directory, int maxMemoryBytes) {
    this.directory = directory;
    this.maxMemoryBytes = maxMemoryBytes;
  }

  /** Returns an empty spool that needs little memory, to be one of many. */
  RecordSpool createPart() {
    return new RecordSpool(directory, BUFFER_BYTES);
  }

  long getRowCount() {
    return rowCount;
  }

  void addRecord(String key, VersionedValue value) {
    Record.Builder record =
        Record.newBuilder().setKey(Keys.encodeKey(key)).setVersion(value.getVersion());
    byte[] bytes = value.getBytes();
    if (bytes != null) {
      record.setValue(ByteString.copyFrom(bytes));
    }
    addRow(record.build());
  }

  void addRow(Record row) {
    rowCount++;
    try {
      row.writeDelimitedTo(buffer);
      if (buffer.size() > (file == null ? maxMemoryBytes : BUFFER_BYTES)) {
        if (file == null) {
          file = new TemporaryFile(directory);
        }
        buffer.writeTo(file);
        buffer.reset();
      }
    } catch (IOException exception) {
      throw wrapException(exception);
    }
  }

  void replayRecords(BiConsumer<String, VersionedValue> consumer) {
    iterateRecords()
        .forEachRemaining(record -> consumer.accept(record.getKey(), record.getValue()));
  }

  void replayRows(Consumer<Record> consumer) {
    iterateRows().forEachRemaining(consumer);
  }

  Iterator<Map.Entry<String, VersionedValue>> iterateRecords() {
    return Iterators.transform(
        iterateRows(),
        row -> Maps.immutableEntry(Keys.decodeKey(row.getKey()), Records.toVersionedValue(row)));
  }

  private Iterator<Record> iterateRows() {
    InputStream buffered = buffer.toByteString().newInput();
    InputStream input =
        file == null ? buffered : new SequenceInputStream(file.openInput(), buffered);
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Record computeNext() {
        try {
          Record row = Record.parseDelimitedFrom(input);
          return row == null ? endOfData() : row;
        } catch (IOException exception) {
          throw wrapException(exception);
        }
      }
    };
  }

  void discardRecords() {
    rowCount = 0;
    buffer.reset();
    try {
      if (file != null) {
        file.close();
        file = null;
      }
    } catch (IOException exception) {
      throw wrapException(exception);
    }
  }

  @Override
  public void close() {
    discardRecords();
  }

  private UncheckedIOException wrapException(IOException exception) {
    return new UncheckedIOException(
        "cannot use a temporary file in " + directory + ": " + exception, exception);
  }
}
