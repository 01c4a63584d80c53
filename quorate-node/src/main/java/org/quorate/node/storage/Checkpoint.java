package org.quorate.node.storage;

import static org.quorate.node.storage.Database.checkIntegrity;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.quorate.node.storage.SqliteEngine.Connection;

/**
 * The only row of the table {@code checkpoint}, whose layout every format version keeps.
 *
 * @param sequence the last batch of the redo log that the rows include
 * @param digest covers all rows, so that one that vanishes or reverts is detected
 */
record Checkpoint(long formatVersion, long sequence, long digest) {

  static void createTable(Connection connection) throws IOException {
    connection.execute(
        "CREATE TABLE checkpoint"
            + " (format_version INTEGER, sequence INTEGER, digest INTEGER, checksum INTEGER)");
  }

  static Checkpoint readRow(Connection connection, Path file) throws IOException {
    List<Checkpoint> checkpoints = new ArrayList<>();
    connection.query(
        "SELECT format_version, sequence, digest, checksum FROM checkpoint",
        row -> {
          Checkpoint checkpoint = new Checkpoint(row.getLong(0), row.getLong(1), row.getLong(2));
          checkIntegrity(
              checkpoint.computeChecksum() == row.getLong(3),
              "%s: the checkpoint row fails its checksum",
              file);
          return checkpoints.add(checkpoint);
        });
    checkIntegrity(
        checkpoints.size() == 1, "%s has %d checkpoint rows, expected 1", file, checkpoints.size());
    return checkpoints.get(0);
  }

  void writeRow(Connection connection) throws IOException {
    connection.execute("DELETE FROM checkpoint");
    connection.execute(
        "INSERT INTO checkpoint VALUES (?, ?, ?, ?)",
        formatVersion,
        sequence,
        digest,
        computeChecksum());
  }

  private long computeChecksum() {
    return Database.computeChecksum(
        formatVersion, Longs.toByteArray(sequence), Longs.toByteArray(digest));
  }
}
