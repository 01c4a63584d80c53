package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;

/**
 * Writes each record in one write, and in UTF-8 in every locale. A thread that logs waits for that
 * write, so that a crash loses no line, unless nobody reads standard error.
 */
final class StandardErrorHandler extends Handler {
  private static final int MAX_QUEUED_RECORD_COUNT = 256;
  private static final long WRITE_TIMEOUT_SECONDS = 1;

  private final LogFormat format;
  private final AtomicLong droppedCount = new AtomicLong();
  private final ThreadPoolExecutor writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_RECORD_COUNT),
          new ThreadFactoryBuilder().setNameFormat("quorate-log").setDaemon(true).build());

  /** Set from a write's timeout until the queue is empty. */
  private volatile boolean isStalled;

  StandardErrorHandler(LogFormat format) {
    this.format = format;
  }

  @Override
  public void publish(LogRecord record) {
    String text = format.formatRecord(record);
    CountDownLatch written = new CountDownLatch(1);
    try {
      writer.execute(
          () -> {
            writeLine(text);
            endStallIfIdle();
            written.countDown();
          });
    } catch (RejectedExecutionException exception) {
      droppedCount.incrementAndGet();
      return;
    }
    if (!isStalled
        && !Uninterruptibles.awaitUninterruptibly(
            written, WRITE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      isStalled = true;
    }
  }

  @Override
  public void flush() {}

  /** Leaves the writer running, because a node logs its handoffs while the JVM shuts down. */
  @Override
  public void close() {}

  private void endStallIfIdle() {
    if (!writer.getQueue().isEmpty()) {
      return;
    }
    isStalled = false;
    long count = droppedCount.getAndSet(0);
    if (count > 0) {
      LogRecord notice =
          new LogRecord(
              Level.WARNING, "Dropped " + count + " log records, because standard error was full");
      notice.setLoggerName(Logs.class.getName());
      writeLine(format.formatRecord(notice));
    }
  }

  private static void writeLine(String text) {
    System.err.writeBytes((text + "\n").getBytes(UTF_8));
    System.err.flush();
  }
}
