package org.quorate.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.quorate.gateway.TestGateway.LOOPBACK;
import static org.quorate.gateway.TestGateway.waitUntil;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Limits;
import org.quorate.node.QuorateNode;

/** Tokens, cross-site requests and limits. Names such as other.test appear only in headers. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class GatewayGuardTest {
  private static final String TOKEN = "test-token-0123456789";
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(100);
  private static final String POST_HEADERS =
      "POST /v1/transactions HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n";

  private static QuorateNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    node = TestGateway.startNode(directory);
  }

  @AfterAll
  static void stopNode() {
    node.close();
  }

  @Test
  void refusesUnsafeSettings() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> new GatewayConfig(new InetSocketAddress(0), null, Set.of(), 1, 1, LONG_TIMEOUT))
        .withMessageContaining("is not loopback, so the gateway needs a token");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new AccessToken("short\n"))
        .withMessage("the token must have from 16 to 1024 characters, got 5");
  }

  @Test
  void requiresTheTokenForAllData() throws Exception {
    GatewayConfig config =
        new GatewayConfig(LOOPBACK, new AccessToken(TOKEN + "\n"), Set.of(), 4, 4, LONG_TIMEOUT);
    try (TestGateway gateway = new TestGateway(node.getInvite(), config)) {
      String target = "/v1/snapshot?key=a";
      assertThat(gateway.sendGet(target, "Authorization", "bearer " + TOKEN).status())
          .isEqualTo(200);
      for (String wrong : Set.of(TOKEN + "0", TOKEN.substring(1), TOKEN.toUpperCase(Locale.ROOT))) {
        assertThat(gateway.sendGet(target, "Authorization", "Bearer " + wrong).status())
            .isEqualTo(401);
      }
      for (String path : Set.of(target, "/v1/status", "/v1/watch?key=a", "/metrics")) {
        assertThat(gateway.sendGet(path).status()).isEqualTo(401);
      }
      assertThat(gateway.sendRequest("POST", "/v1/transactions", "").status()).isEqualTo(401);
      assertThat(gateway.sendGet("/health/live").status()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /v1/status | localhost:1          | Origin: http://localhost:1  | 200
          /v1/status | [::1]:1              | Sec-Fetch-Site: same-origin | 200
          /v1/status | Gateway.test         | Sec-Fetch-Site: none        | 200
          /v1/status | other.test           | Origin: http://other.test   | 403
          /v1/status | localhost.other.test | Accept: */*                 | 403
          /v1/status | localhost:1          | Origin: http://localhost:2  | 403
          /v1/status | localhost            | Origin: null                | 403
          /v1/status | localhost            | Sec-Fetch-Site: same-site   | 403
          /          | localhost            | Sec-Fetch-Site: cross-site  | 403
          """)
  void refusesCrossSiteRequests(String path, String host, String header, int status)
      throws IOException {
    try (TestGateway gateway = startGateway(LONG_TIMEOUT)) {
      String request = "GET %s HTTP/1.1\r\nHost: %s\r\n%s\r\nConnection: close\r\n\r\n";

      assertThat(gateway.exchangeRaw(request.formatted(path, host, header)))
          .startsWith("HTTP/1.1 " + status);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "HTTPS://App.test:443/, https://app.test",
    "http://[::1]:443, http://[::1]:443",
    "capacitor://localhost, capacitor://localhost"
  })
  void allowsOriginInTheFormThatBrowsersSend(String setting, String origin) throws IOException {
    try (TestGateway gateway = new TestGateway(node.getInvite(), createCorsConfig(setting))) {
      String request = "%s /v1/time HTTP/1.0\r\nOrigin: %s\r\n\r\n";
      String permission = "Access-Control-Allow-Origin: " + origin + "\r\n";

      assertThat(gateway.exchangeRaw(request.formatted("OPTIONS", origin)))
          .contains(" 204 ", permission);
      assertThat(gateway.exchangeRaw(request.formatted("GET", origin)))
          .contains(" 401 ", permission);
      assertThat(gateway.exchangeRaw(request.formatted("OPTIONS", origin + "0")))
          .contains(" 403 ")
          .doesNotContain("Access-Control");
    }
  }

  @Test
  void namesRefusedHost() throws IOException {
    try (TestGateway gateway = startGateway(LONG_TIMEOUT)) {
      assertThat(gateway.exchangeRaw("GET /v1/watch?key=a HTTP/1.0\r\nHost: other.test\r\n\r\n"))
          .contains(" 403 ", "\"host\":\"other.test\"");
    }
  }

  @Test
  void refusesTransactionWithoutIdFromBrowser() throws Exception {
    try (TestGateway gateway = startGateway(LONG_TIMEOUT)) {
      String body = "{\"add\":{\"resent\":{\"delta\":1}}}";
      String headers = "Origin: http://localhost\r\nConnection: close\r\nContent-Length: ";

      assertThat(gateway.exchangeRaw(POST_HEADERS + headers + body.length() + "\r\n\r\n" + body))
          .startsWith("HTTP/1.1 403")
          .contains("PUT /v1/transactions/ID");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "*", "null", "app.test", "https://*.test", "https://app.test/path"})
  void rejectsMalformedOrigin(String origin) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createCorsConfig(origin))
        .withMessageContainingAll("SCHEME://HOST[:PORT]", "\"" + origin + "\"");
  }

  @Test
  void refusesFormsAndOversizedRequests() throws Exception {
    try (TestGateway gateway = startGateway(LONG_TIMEOUT)) {
      String json = "{\"put\": {\"form\": \"x\"}}";

      assertThat(
              gateway.sendRequest("POST", "/v1/transactions", json, "Content-Type", "text/plain"))
          .extracting(TestGateway.Reply::status)
          .isEqualTo(415);
      assertThat(gateway.exchangeRaw(POST_HEADERS + "Content-Length: 9000000\r\n\r\n"))
          .startsWith("HTTP/1.1 413")
          .contains("at least 9000000 bytes; the limit is 8388608");
      assertThat(
              gateway.exchangeRaw(
                  POST_HEADERS
                      + "Transfer-Encoding: chunked\r\n\r\n900000\r\n"
                      + " ".repeat(8388609)))
          .startsWith("HTTP/1.1 413");
      assertThat(gateway.exchangeRaw(POST_HEADERS + "Padding: " + "x".repeat(131_072)))
          .startsWith("HTTP/1.1 431")
          .contains("the limit of 131072 bytes");
    }
  }

  @Test
  void limitsTheNumberOfFieldsAndParameters() throws Exception {
    try (TestGateway gateway = startGateway(LONG_TIMEOUT)) {
      String start = "GET /health/live HTTP/1.1\r\nHost: localhost\r\n";
      String request = start + "x:y\r\n".repeat(99) + "\r\n";

      assertThat(
              gateway.exchangeRaw(
                  request + request + start + "x:y\r\n".repeat(100) + "Connection: close\r\n\r\n"))
          .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 200", "HTTP/1.1 431", "or 100 fields");
      assertThat(gateway.sendGet("/v1/snapshot?" + "key=a&".repeat(256) + "key=a").body())
          .contains("the query has more than 256 parameters");
    }
  }

  @ParameterizedTest
  @CsvSource({"10, 1", "200, 0"})
  void countsTrailersAsFieldsButNotLinesOfBody(int trailerCount, long expectedVersion)
      throws Exception {
    try (TestGateway gateway = startGateway(LONG_TIMEOUT)) {
      String key = "trailers/" + trailerCount;
      String body = "\r\n ".repeat(200) + "{\"put\": {\"" + key + "\": \"x\"}}";

      gateway.exchangeRaw(
          POST_HEADERS
              + "Connection: close\r\nTransfer-Encoding: chunked\r\n\r\n"
              + "%x\r\n%s\r\n0\r\n%s\r\n"
                  .formatted(body.length(), body, "x:y\r\n".repeat(trailerCount)));

      assertThat(gateway.client.getRecord(key).getVersion()).isEqualTo(expectedVersion);
    }
  }

  @Test
  void limitsTheMemoryOfLongHeadersOverAllConnections() throws Exception {
    try (TestGateway gateway = startGateway(LONG_TIMEOUT)) {
      String start = "GET /health/live HTTP/1.1\r\nHost: localhost\r\nPadding: ";
      String longest = start + "x".repeat(130_000) + "\r\n\r\n";
      String request = start + "x".repeat(40_000) + "\r\n\r\n";
      try (Socket first = gateway.sendRaw(longest);
          Socket second = gateway.sendRaw(longest)) {
        assertThat(readStatusLine(first)).isEqualTo("HTTP/1.1 200");
        assertThat(readStatusLine(second)).isEqualTo("HTTP/1.1 200");

        assertThat(readStatusLine(gateway, request)).isEqualTo("HTTP/1.1 429");
        assertThat(gateway.sendGet("/health/live").status()).isEqualTo(200);
      }

      waitUntil(() -> readStatusLine(gateway, request).equals("HTTP/1.1 200"));
    }
  }

  @Test
  void rejectsUnescapedQueryByteThatIsNotUtf8() throws Exception {
    try (TestGateway gateway = startGateway(LONG_TIMEOUT);
        Socket socket = gateway.sendRaw("GET /v1/snapshot?key=caf")) {
      socket.getOutputStream().write(0xe9);
      socket.getOutputStream().write(" HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));

      assertThat(readStatusLine(socket)).isEqualTo("HTTP/1.1 400");
    }
  }

  @Test
  void disconnectsIdleConnectionAfterHeadOfWatch() throws Exception {
    try (TestGateway gateway = startGateway(Duration.ofSeconds(1))) {
      assertThat(gateway.exchangeRaw("HEAD /v1/watch?key=a HTTP/1.1\r\nHost: localhost\r\n\r\n"))
          .startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void limitsRequestsAndWatchesSeparately() throws Exception {
    try (TestGateway gateway = startGateway(LONG_TIMEOUT)) {
      try (Stream<String> watch = gateway.openWatch("key=a");
          Socket stalled = gateway.sendRaw(POST_HEADERS + "Content-Length: 2\r\n\r\n")) {
        waitUntil(() -> gateway.sendGet("/metrics").body().contains("{kind=\"request\"} 1.0"));

        assertThat(gateway.sendRequest("POST", "/v1/ids", "").getField("/message"))
            .isEqualTo("the number of open requests has reached the limit of 1");
        assertThat(gateway.sendGet("/v1/watch?key=b").status()).isEqualTo(429);
        assertThat(gateway.sendGet("/health/live").status()).isEqualTo(200);
      }

      waitUntil(() -> gateway.sendRequest("POST", "/v1/ids", "").status() == 200);
      waitUntil(() -> gateway.sendGet("/metrics").body().contains("{kind=\"watch\"} 0.0"));
    }
  }

  @Test
  void answersTransactionInFlightBeforeItStops() throws Exception {
    String body = "{\"put\": {\"drained\": \"x\"}}";
    TestGateway gateway = startGateway(LONG_TIMEOUT);
    try (Socket socket =
        gateway.sendRaw(POST_HEADERS + "Content-Length: " + body.length() + "\r\n\r\n")) {
      waitUntil(() -> gateway.sendGet("/metrics").body().contains("{kind=\"request\"} 1.0"));
      CompletableFuture<Void> stop = CompletableFuture.runAsync(gateway::close);
      waitUntil(() -> gateway.sendRequest("POST", "/v1/transactions", "").status() == 503);
      assertThat(gateway.sendGet("/health/ready").status()).isEqualTo(503);
      assertThat(readStatusLine(gateway, "GET /v1/watch?key=a HTTP/1.1\r\nHost: localhost\r\n\r\n"))
          .isEqualTo("HTTP/1.1 503");

      socket.getOutputStream().write(body.getBytes(UTF_8));

      assertThat(socket.getInputStream()).asString(UTF_8).contains("\"committed\"");
      stop.join();
    }
  }

  @Test
  void disconnectsSlowSenders() throws Exception {
    try (TestGateway gateway = startGateway(Duration.ofSeconds(2))) {
      assertThat(gateway.exchangeRaw(POST_HEADERS + "Content-Length: 2\r\n\r\n{"))
          .startsWith("HTTP/1.1 408");

      // A byte every 50 ms never triggers an idle timeout.
      for (String start : Set.of("Padding: ", "Content-Length: 100000\r\n\r\n")) {
        try (Socket socket = gateway.sendRaw(POST_HEADERS + start)) {
          assertThatIOException().isThrownBy(() -> waitUntil(() -> sendSpace(socket)));
        }
      }
    }
  }

  @Test
  void keepsIdleWatchButDisconnectsOneThatDoesNotRead() throws Exception {
    try (TestGateway gateway = startGateway(Duration.ofSeconds(1));
        Socket socket =
            gateway.sendRaw("GET /v1/watch?key=large HTTP/1.1\r\nHost: localhost\r\n\r\n")) {
      byte[] start = socket.getInputStream().readNBytes(12);
      Thread.sleep(3_000);
      assertThat(start).asString(UTF_8).isEqualTo("HTTP/1.1 200");
      assertThat(gateway.exchangeRaw("GET /v1/watch?key=b HTTP/1.0\r\n\r\n")).contains(" 429 ");

      waitUntil(
          () -> {
            gateway.client.runTransaction(
                gateway.client.createTransactionId(),
                transaction -> transaction.put("large", new byte[Limits.MAX_VALUE_BYTES]));
            return gateway.exchangeRaw("GET /metrics HTTP/1.0\r\n\r\n").contains("\"watch\"} 0.0");
          });
    }
  }

  private static String readStatusLine(TestGateway gateway, String request) throws IOException {
    try (Socket socket = gateway.sendRaw(request)) {
      return readStatusLine(socket);
    }
  }

  private static String readStatusLine(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes(12), UTF_8);
  }

  private static boolean sendSpace(Socket socket) throws IOException {
    socket.getOutputStream().write(' ');
    return false;
  }

  private static GatewayConfig createCorsConfig(String origin) {
    return new GatewayConfig(LOOPBACK, null, Set.of(), Set.of(origin), 1, 1, LONG_TIMEOUT);
  }

  private static TestGateway startGateway(Duration clientTimeout) throws IOException {
    return new TestGateway(
        node.getInvite(),
        new GatewayConfig(LOOPBACK, null, Set.of("gateway.test"), 1, 1, clientTimeout));
  }
}
