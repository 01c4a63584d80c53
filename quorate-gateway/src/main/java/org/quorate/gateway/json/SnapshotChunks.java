package org.quorate.gateway.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.google.common.base.Utf8;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;
import org.quorate.api.VersionedValue;

/**
 * The output of {@link JsonForms#writeRecords} in chunks, for a writer that cannot block. A value
 * can be 6 times as long in JSON, and Jackson's generator cannot pause inside one.
 */
public final class SnapshotChunks implements Iterator<byte[]> {
  /** A multiple of 3, so that only the last slice of a value has Base64 padding. */
  private static final int SLICE_BYTES = 12 * 1024;

  private final Iterator<Map.Entry<String, VersionedValue>> records;
  private final String suffix;
  private final ByteArrayOutputStream chunk = new ByteArrayOutputStream();
  private String separator = "";

  /** The rest of the current record's value, or null between records. */
  private @Nullable ByteBuffer value;

  private boolean isText;
  private boolean isComplete;

  /**
   * Encodes {@code snapshot} between {@code prefix} and {@code suffix}.
   *
   * @param otherFields the JSON of the object's further fields, each after a comma
   */
  public SnapshotChunks(
      String prefix, Map<String, VersionedValue> snapshot, String otherFields, String suffix) {
    records = snapshot.entrySet().iterator();
    this.suffix = "]" + otherFields + "}" + suffix;
    writeText(prefix + "{\"records\":[");
  }

  @Override
  public boolean hasNext() {
    return !isComplete;
  }

  @Override
  public byte[] next() {
    if (isComplete) {
      throw new NoSuchElementException();
    }
    while (!isComplete && chunk.size() < SLICE_BYTES) {
      if (value != null) {
        writeSlice(value);
      } else if (records.hasNext()) {
        startRecord(records.next());
      } else {
        writeText(suffix);
        isComplete = true;
      }
    }
    byte[] bytes = chunk.toByteArray();
    chunk.reset();
    return bytes;
  }

  private void startRecord(Map.Entry<String, VersionedValue> record) {
    writeText(separator + "{\"key\":\"" + escapeText(record.getKey()));
    writeText("\",\"version\":" + record.getValue().getVersion());
    separator = ",";
    byte[] bytes = record.getValue().getBytes();
    if (bytes == null) {
      writeText(",\"value\":null}");
      return;
    }
    value = ByteBuffer.wrap(bytes);
    isText = Utf8.isWellFormed(bytes);
    writeText(isText ? ",\"value\":\"" : ",\"value_base64\":\"");
  }

  private void writeSlice(ByteBuffer remainder) {
    byte[] slice = new byte[Math.min(remainder.remaining(), SLICE_BYTES)];
    remainder.get(slice);
    // A slice may end inside a character. Only ASCII is escaped, and Latin-1 keeps all other bytes.
    chunk.writeBytes(
        isText
            ? escapeText(new String(slice, ISO_8859_1)).getBytes(ISO_8859_1)
            : Base64.getEncoder().encode(slice));
    if (!remainder.hasRemaining()) {
      writeText("\"}");
      value = null;
    }
  }

  private static String escapeText(String text) {
    return new String(JsonStringEncoder.getInstance().quoteAsString(text));
  }

  private void writeText(String text) {
    chunk.writeBytes(text.getBytes(UTF_8));
  }
}
