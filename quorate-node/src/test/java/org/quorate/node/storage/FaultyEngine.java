package org.quorate.node.storage;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BiPredicate;
import org.quorate.node.storage.SqliteEngine.Connection;
import org.quorate.protocol.transaction.TransactionBody;

/** Real SQLite and real syncs, with a full file or blocked syncs on demand. */
public final class FaultyEngine implements SqliteEngine, RedoLog.Syncer {
  /** "redo.log", or the database that cannot grow: SQLite then fails with SQLITE_FULL. */
  public volatile String fullFileName = "";

  /** Each sync of the redo log or the sequence file takes one permit. */
  volatile Semaphore logCommitPermits = new Semaphore(Integer.MAX_VALUE);

  /** Runs when a checkpoint is in SQLite's WAL, and not yet in the database file. */
  volatile TransactionBody beforeWalFlush = () -> {};

  /** Runs before each transaction. */
  public volatile TransactionBody beforeTransaction = () -> {};

  /** Runs when a reader has kept SQLite from moving all of its WAL to the database file. */
  volatile TransactionBody afterBlockedWalFlush = () -> {};

  /** A query that this accepts fails as it does in SQLite when a read returns EIO. */
  public volatile BiPredicate<String, List<Object>> isQueryFailing = (sql, arguments) -> false;

  /** The thread of each read of a page. */
  final Multiset<Thread> pageReaders = ConcurrentHashMultiset.create();

  @Override
  public void syncData(FileChannel channel) throws IOException {
    if (fullFileName.equals("redo.log")) {
      throw new IOException("redo.log: the disk is full");
    }
    logCommitPermits.acquireUninterruptibly();
    channel.force(false);
  }

  @Override
  public Connection openDatabase(Path file) throws IOException {
    Connection delegate = new JdbcSqliteEngine().openDatabase(file);
    return new Connection() {
      @Override
      public void execute(String sql, Object... arguments) throws IOException {
        delegate.execute(sql, arguments);
      }

      @Override
      public void query(String sql, RowVisitor visitor, Object... arguments) throws IOException {
        if (sql.startsWith("PRAGMA wal_checkpoint")) {
          flushWriteAheadLog(sql, visitor);
          return;
        }
        if (isQueryFailing.test(sql, Arrays.asList(arguments))) {
          throw new DamagedFileException(file + ": database disk image is malformed", null);
        }
        if (sql.contains("FROM pages")) {
          pageReaders.add(Thread.currentThread());
        }
        delegate.query(sql, visitor, arguments);
      }

      @Override
      public void runTransaction(TransactionBody body) throws IOException {
        beforeTransaction.executeStatements();
        int maxPageCount = file.endsWith(fullFileName) ? 1 : 1_000_000;
        delegate.query("PRAGMA max_page_count = " + maxPageCount, row -> true);
        delegate.runTransaction(body);
      }

      @Override
      public void close() throws IOException {
        delegate.close();
      }

      private void flushWriteAheadLog(String sql, RowVisitor visitor) throws IOException {
        if (Files.size(file.resolveSibling(file.getFileName() + "-wal")) > 0) {
          beforeWalFlush.executeStatements();
        }
        delegate.query(
            sql,
            row -> {
              if (row.getLong(0) != 0) {
                afterBlockedWalFlush.executeStatements();
              }
              return visitor.visitRow(row);
            });
      }
    };
  }
}
