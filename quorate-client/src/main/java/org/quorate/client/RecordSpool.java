package org.quorate.client;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import com.google.common.io.FileBackedOutputStream;
import com.google.protobuf.ByteString;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Record;

/** Holds the records of an export or an import: in memory, and then in a temporary file. */
final class RecordSpool implements AutoCloseable {
  private static final int MAX_MEMORY_BYTES = 4 << 20;
  private static final int MAX_PART_MEMORY_BYTES = 64 << 10;

  private final FileBackedOutputStream storage;
  private final Closer inputs = Closer.create();
  private OutputStream output;
  private long rowCount;

  RecordSpool() {
    this(MAX_MEMORY_BYTES);
  }

  private RecordSpool(int maxMemoryBytes) {
    storage = new FileBackedOutputStream(maxMemoryBytes);
    output = new BufferedOutputStream(storage);
  }

  /** Returns an empty spool that needs little memory, to be one of many. */
  RecordSpool createPart() {
    return new RecordSpool(MAX_PART_MEMORY_BYTES);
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
      row.writeDelimitedTo(output);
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

  /** Invalidates the previous iterator. */
  private Iterator<Record> iterateRows() {
    InputStream input;
    try {
      output.flush();
      inputs.close();
      input = inputs.register(storage.asByteSource().openBufferedStream());
    } catch (IOException exception) {
      throw wrapException(exception);
    }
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
    output = new BufferedOutputStream(storage);
    try {
      inputs.close();
      storage.reset();
    } catch (IOException exception) {
      throw wrapException(exception);
    }
  }

  @Override
  public void close() {
    discardRecords();
  }

  private static UncheckedIOException wrapException(IOException exception) {
    return new UncheckedIOException(
        "cannot use a temporary file in java.io.tmpdir: " + exception, exception);
  }
}
