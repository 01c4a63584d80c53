package org.quorate.node.storage;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.node.storage.SqliteEngine.Connection;

/**
 * Numbered pages and their checksums, through one SQLite connection. Used by one thread at a time.
 *
 * <p>Each page fills one leaf of SQLite's b-tree, and is overwritten but never deleted. SQLite
 * therefore never moves one, and leaves no copy of an earlier content in unused space.
 */
final class PageTable {

  static final int DISK_PAGE_BYTES = 4096;

  /** The largest even size that SQLite stores without an overflow page. */
  static final int PAGE_BYTES = 4056;

  private static final int CHECKSUMS_PER_ROW = 1000;

  private final Connection connection;
  private final @Nullable LeafReader leaves;
  private @Nullable Map<Integer, byte[]> cache;

  PageTable(Connection connection) {
    this(connection, null);
  }

  /** Creates a table whose verified reads try {@code leaves} before a query. */
  PageTable(Connection connection, @Nullable LeafReader leaves) {
    this.leaves = leaves;
    this.connection = connection;
  }

  /** Returns the checksum of a page in use, which is never 0. */
  static int computeChecksum(int pageId, byte[] page) {
    int checksum = (int) Database.computeChecksum(pageId, page);
    return checksum == 0 ? 1 : checksum;
  }

  /** Returns the digest that the checkpoint row records. */
  static long computeDigest(int[] checksums) {
    return Database.computeChecksum(
        checksums.length, encodeChecksums(checksums, 0, checksums.length));
  }

  void createTables() throws IOException {
    connection.execute("CREATE TABLE pages (id INTEGER PRIMARY KEY, data BLOB)");
    connection.execute("CREATE TABLE checksums (id INTEGER PRIMARY KEY, data BLOB)");
  }

  /** Makes {@link #readVerifiedPage} use and fill {@code pagesById}; null ends that. */
  void setCache(@Nullable Map<Integer, byte[]> pagesById) {
    cache = pagesById;
  }

  /** Returns the page, or null if it is unreadable or differs from {@code checksums}. */
  byte @Nullable [] readVerifiedPage(int pageId, int[] checksums) throws IOException {
    byte[] page = cache == null ? null : cache.get(pageId);
    if (page != null && computeChecksum(pageId, page) == checksums[pageId]) {
      return page;
    }
    page = leaves == null ? null : leaves.readPage(pageId);
    if (page == null || computeChecksum(pageId, page) != checksums[pageId]) {
      page = readPage(pageId);
      if (computeChecksum(pageId, page) != checksums[pageId]) {
        return null;
      }
    }
    if (cache != null) {
      cache.put(pageId, page);
    }
    return page;
  }

  /** Returns the content of a page, unverified; empty if SQLite cannot find it. */
  byte[] readPage(int pageId) throws IOException {
    try {
      return readBlob("SELECT data FROM pages WHERE id = ?", pageId);
    } catch (DamagedFileException exception) {
      return new byte[0];
    }
  }

  void insertPage(int pageId, byte[] page) throws IOException {
    connection.execute("INSERT OR REPLACE INTO pages VALUES (?, ?)", (long) pageId, page);
  }

  void updatePage(int pageId, byte[] page) throws IOException {
    connection.execute("UPDATE pages SET data = ? WHERE id = ?", page, (long) pageId);
  }

  int[] readChecksums() throws IOException {
    ByteArrayOutputStream encoded = new ByteArrayOutputStream();
    for (int rowId = 0; encoded.size() == rowId * CHECKSUMS_PER_ROW * Integer.BYTES; rowId++) {
      encoded.write(readBlob("SELECT data FROM checksums WHERE id = ?", rowId));
    }
    int[] checksums = new int[encoded.size() / Integer.BYTES];
    ByteBuffer.wrap(encoded.toByteArray()).asIntBuffer().get(checksums);
    return checksums;
  }

  /** Stores the parts of {@code checksums} that differ from {@code previous}. */
  void writeChecksums(int[] previous, int[] checksums) throws IOException {
    for (int start = 0; start < checksums.length; start += CHECKSUMS_PER_ROW) {
      byte[] encoded = encodeChecksums(checksums, start, CHECKSUMS_PER_ROW);
      if (start >= previous.length
          || !Arrays.equals(encoded, encodeChecksums(previous, start, CHECKSUMS_PER_ROW))) {
        connection.execute(
            "INSERT OR REPLACE INTO checksums VALUES (?, ?)",
            (long) start / CHECKSUMS_PER_ROW,
            encoded);
      }
    }
  }

  private byte[] readBlob(String sql, long rowId) throws IOException {
    byte[][] blob = {new byte[0]};
    connection.query(
        sql,
        row -> {
          byte[] bytes = row.getBytes(0);
          if (bytes != null) {
            blob[0] = bytes;
          }
          return false;
        },
        rowId);
    return blob[0];
  }

  private static byte[] encodeChecksums(int[] checksums, int start, int maxCount) {
    int count = Math.min(maxCount, checksums.length - start);
    ByteBuffer buffer = ByteBuffer.allocate(count * Integer.BYTES);
    buffer.asIntBuffer().put(checksums, start, count);
    return buffer.array();
  }
}
