package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.gateway.http.Router;
import org.quorate.gateway.http.WebServer;
import org.quorate.testing.KnownBugError;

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

  /** A write to a full pipe blocks the thread that makes it. */
  @Test
  @ExpectedToFail(value = "full-log-pipe-blocks-threads", withExceptions = KnownBugError.class)
  void threadThatLogsDoesNotWriteToStandardError() {
    Set<Thread> writers = ConcurrentHashMap.newKeySet();
    PrintStream standardError = System.err;
    System.setErr(
        new PrintStream(
            new OutputStream() {
              @Override
              public void write(int value) {
                writers.add(Thread.currentThread());
              }

              @Override
              public void write(byte[] bytes, int offset, int length) {
                writers.add(Thread.currentThread());
              }
            },
            false,
            UTF_8));
    try {
      Logs.setFormat(LogFormat.TEXT);
      Logger.getLogger("org.quorate.cli").warning("a warning");
    } finally {
      System.setErr(standardError);
    }

    KnownBugError.throwIf(writers.contains(Thread.currentThread()));
  }
}
