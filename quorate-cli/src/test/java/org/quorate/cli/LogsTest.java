package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.gateway.http.Router;
import org.quorate.gateway.http.WebServer;

class LogsTest {
  @ParameterizedTest
  @ValueSource(strings = {"Host: a@b", "Host: a:port", "Host: a\r\nHost: b", "Host a"})
  void omitsMalformedRequests(String header) throws IOException {
    Logs.setFormat(LogFormat.TEXT);
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    StreamHandler handler = new StreamHandler(log, new SimpleFormatter());
    Logger logger = Logger.getLogger("org.eclipse.jetty");
    logger.addHandler(handler);
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (WebServer server =
            new WebServer(
                new InetSocketAddress(loopback, 0),
                1,
                0,
                Duration.ofSeconds(30),
                new Router(),
                (exchange, status, durationNanos) -> {});
        Socket socket = new Socket(loopback, server.getUri().getPort())) {
      socket.getOutputStream().write(("GET / HTTP/1.1\r\n" + header + "\r\n\r\n").getBytes(UTF_8));

      assertThat(socket.getInputStream()).asString(UTF_8).startsWith("HTTP/1.1 400");
      handler.flush();
      assertThat(log.toString(UTF_8)).isEmpty();
    } finally {
      logger.removeHandler(handler);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void threadThatLogsContinuesWhileStandardErrorIsFull() throws InterruptedException {
    CountDownLatch readerStarted = new CountDownLatch(1);
    Thread caller = Thread.currentThread();
    BlockingQueue<String> lines = new LinkedBlockingQueue<>();
    PrintStream standardError = System.err;
    System.setErr(
        new PrintStream(OutputStream.nullOutputStream()) {
          @Override
          public void writeBytes(byte[] bytes) {
            assertThat(Thread.currentThread()).as("the thread that blocks").isNotSameAs(caller);
            Uninterruptibles.awaitUninterruptibly(readerStarted);
            lines.add(new String(bytes, UTF_8));
          }
        });
    try {
      Handler handler = new StandardErrorHandler(LogFormat.TEXT);
      for (int index = 0; index < 1_000; index++) {
        LogRecord record = new LogRecord(Level.WARNING, "line " + index);
        record.setLoggerName("test");
        handler.publish(record);
      }
      readerStarted.countDown();

      for (int index = 0; index <= 256; index++) {
        assertThat(lines.take()).endsWith("line " + index + "\n");
      }
      assertThat(lines.take()).contains("Dropped 743 log records");
    } finally {
      System.setErr(standardError);
    }
  }
}
