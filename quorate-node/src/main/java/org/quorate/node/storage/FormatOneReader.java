package org.quorate.node.storage;

import static org.quorate.node.storage.Database.checkIntegrity;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.quorate.node.storage.SqliteEngine.Connection;

/** Reads and verifies a store of format 1: one SQLite row for each entry, and a redo database. */
final class FormatOneReader {

  static final long FORMAT_VERSION = 1;
  static final String LOG_FILE_NAME = "redo.db";

  /** Android's cursor evaluates a whole query before it returns a row, so the scan uses pages. */
  private static final String SELECT_PAGE =
      "SELECT key, checksum,"
          + " coalesce(value, (SELECT value FROM large_values WHERE key = entries.key))"
          + " FROM entries WHERE key >= ? ORDER BY key LIMIT 64";

  private FormatOneReader() {}

  /** Passes the rows and then the logged writes to {@code sink}, and returns the last sequence. */
  static long readEntries(SqliteEngine engine, Path rowsFile, EntrySink sink) throws IOException {
    Checkpoint checkpoint;
    try (Connection connection = Database.openRecovered(engine, rowsFile)) {
      checkpoint = Checkpoint.readRow(connection, rowsFile);
      long digest = readRows(connection, rowsFile, sink);
      checkIntegrity(
          digest == checkpoint.digest(),
          "%s: the rows have digest %d, expected %d",
          rowsFile,
          digest,
          checkpoint.digest());
    }
    Path logFile = rowsFile.resolveSibling(LOG_FILE_NAME);
    try (Connection connection = Database.openRecovered(engine, logFile)) {
      return readSegments(connection, logFile, checkpoint.sequence(), sink);
    }
  }

  /** Returns the digest of the rows. */
  private static long readRows(Connection connection, Path file, EntrySink sink)
      throws IOException {
    long[] digest = {0};
    byte[][] nextKey = {new byte[0]};
    for (long previousDigest = -1; previousDigest != digest[0]; ) {
      previousDigest = digest[0];
      connection.query(
          SELECT_PAGE,
          row -> {
            byte[] key = row.getBytes(0);
            byte[] value = row.getBytes(2);
            if (key == null
                || value == null
                || row.getLong(1) != Database.computeChecksum(key.length, key, value)
                || BlockPage.KEY_ORDER.compare(key, nextKey[0]) < 0) {
              throw new DamagedFileException(
                  file + ": a row is out of order or fails its checksum", null);
            }
            digest[0] += row.getLong(1) + 1;
            nextKey[0] = Arrays.copyOf(key, key.length + 1);
            sink.addEntry(new Entry(ByteString.copyFrom(key), ByteString.copyFrom(value)));
            return true;
          },
          (Object) nextKey[0]);
    }
    return digest[0];
  }

  private static long readSegments(
      Connection connection, Path file, long checkpointSequence, EntrySink sink)
      throws IOException {
    checkIntegrity(
        Database.hasValidStructure(connection), "%s fails SQLite's integrity check", file);
    long lastSequence = Database.queryLong(connection, "SELECT max(sequence) FROM segments");
    checkIntegrity(
        lastSequence >= checkpointSequence,
        "%s ends at segment %d, expected at least %d",
        file,
        lastSequence,
        checkpointSequence);
    for (long sequence = checkpointSequence + 1; sequence <= lastSequence; sequence++) {
      List<byte[]> segments = new ArrayList<>();
      connection.query(
          "SELECT sequence, checksum, entries FROM segments WHERE sequence = ?",
          row -> {
            byte[] segment = row.getBytes(2);
            return segment != null
                && row.getLong(1) == Database.computeChecksum(row.getLong(0), segment)
                && segments.add(segment);
          },
          sequence);
      checkIntegrity(
          segments.size() == 1, "%s: segment %d is missing or fails its checksum", file, sequence);
      BatchCodec.decodeEntries(CodedInputStream.newInstance(segments.get(0)), sink);
    }
    return lastSequence;
  }
}
