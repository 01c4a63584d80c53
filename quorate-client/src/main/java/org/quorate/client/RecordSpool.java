package org.quorate.client;

import com.google.common.io.FileBackedOutputStream;
import com.google.protobuf.ByteString;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Record;

/** Holds the records of an export until it is complete: in memory, and then in a temporary file. */
final class RecordSpool implements AutoCloseable {
  private static final int MAX_MEMORY_BYTES = 4 << 20;

  private final FileBackedOutputStream storage = new FileBackedOutputStream(MAX_MEMORY_BYTES);
  private OutputStream output = new BufferedOutputStream(storage);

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
    try {
      row.writeDelimitedTo(output);
    } catch (IOException exception) {
      throw wrapException(exception);
    }
  }

  void replayRecords(BiConsumer<String, VersionedValue> consumer) {
    replayRows(row -> consumer.accept(Keys.decodeKey(row.getKey()), Records.toVersionedValue(row)));
  }

  void replayRows(Consumer<Record> consumer) {
    try {
      output.flush();
      try (InputStream input = storage.asByteSource().openBufferedStream()) {
        for (Record record = Record.parseDelimitedFrom(input);
            record != null;
            record = Record.parseDelimitedFrom(input)) {
          consumer.accept(record);
        }
      }
    } catch (IOException exception) {
      throw wrapException(exception);
    }
  }

  void discardRecords() {
    output = new BufferedOutputStream(storage);
    try {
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
        "cannot use the export's temporary file in java.io.tmpdir: " + exception, exception);
  }
}
