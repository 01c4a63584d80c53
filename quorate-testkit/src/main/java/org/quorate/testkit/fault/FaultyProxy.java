package org.quorate.testkit.fault;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A reverse proxy that repeats commits, loses their responses or delivers them late. */
final class FaultyProxy implements Closeable {
  private static final int MAX_DELAY_MILLIS = 3_000;
  private static final int THREAD_COUNT = 32;
  private static final List<String> REQUEST_HEADERS = List.of("Authorization", "Content-Type");
  private static final List<String> RESPONSE_HEADERS = List.of("Content-Type", "Quorate-Clock-Ms");

  private final RunLog log;
  private final URI gateway;
  private final Random random;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  FaultyProxy(RunLog log, URI gateway, Random random) throws IOException {
    this.log = log;
    this.gateway = gateway;
    this.random = random;
    server.createContext("/", this::handleRequest);
    server.setExecutor(threads);
    server.start();
  }

  URI getUri() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      HttpRequest request = copyRequest(exchange);
      switch (request.method().equals("PUT") ? random.nextInt(8) : -1) {
        case 0, 1 -> {
          log.addCount("proxy.repeated_commits", 1);
          sendRequest(request);
          copyResponse(sendRequest(request), exchange);
        }
        case 2 -> {
          log.addCount("proxy.lost_responses", 1);
          sendRequest(request);
        }
        case 3 -> {
          log.addCount("proxy.late_commits", 1);
          exchange.close();
          RunLog.sleepMillis(random.nextInt(MAX_DELAY_MILLIS));
          sendRequest(request);
        }
        default -> copyResponse(sendRequest(request), exchange);
      }
    }
  }

  private HttpRequest copyRequest(HttpExchange exchange) throws IOException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(gateway.resolve(exchange.getRequestURI()))
            .method(
                exchange.getRequestMethod(),
                HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
    for (String name : REQUEST_HEADERS) {
      exchange
          .getRequestHeaders()
          .getOrDefault(name, List.of())
          .forEach(value -> request.header(name, value));
    }
    return request.build();
  }

  @CanIgnoreReturnValue
  private HttpResponse<byte[]> sendRequest(HttpRequest request) {
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
  }

  private static void copyResponse(HttpResponse<byte[]> response, HttpExchange exchange)
      throws IOException {
    for (String name : RESPONSE_HEADERS) {
      response
          .headers()
          .allValues(name)
          .forEach(value -> exchange.getResponseHeaders().add(name, value));
    }
    exchange.sendResponseHeaders(response.statusCode(), response.body().length == 0 ? -1 : 0);
    exchange.getResponseBody().write(response.body());
  }
}
