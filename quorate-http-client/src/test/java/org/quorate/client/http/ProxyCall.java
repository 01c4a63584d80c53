package org.quorate.client.http;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** One request at a proxy, which may send it to the gateway any number of times. */
final class ProxyCall {
  interface Handler {
    void handleCall(ProxyCall call) throws IOException;
  }

  private final HttpClient http;
  private final HttpRequest request;
  private final HttpExchange exchange;

  ProxyCall(HttpClient http, URI gateway, HttpExchange exchange) throws IOException {
    this.http = http;
    this.exchange = exchange;
    request =
        HttpRequest.newBuilder(gateway.resolve(exchange.getRequestURI()))
            .header("Authorization", exchange.getRequestHeaders().getFirst("Authorization"))
            .header("Content-Type", "application/json")
            .method(
                exchange.getRequestMethod(),
                HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()))
            .build();
  }

  boolean isCommit() {
    return request.method().equals("PUT");
  }

  String getPath() {
    return request.uri().getPath();
  }

  /** Sends a copy of the request, whose response the caller does not get. */
  HttpResponse<InputStream> fetchResponse() {
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofInputStream()).join();
  }

  /** Sends a copy of the request, and streams its response to the caller. */
  void forwardRequest() throws IOException {
    forwardRequest(new AtomicBoolean());
  }

  /** Like the other overload, but disconnects once {@code isOffline}. */
  void forwardRequest(AtomicBoolean isOffline) throws IOException {
    if (isOffline.get()) {
      return;
    }
    HttpResponse<InputStream> response = fetchResponse();
    for (String name : List.of("Content-Type", "Quorate-Clock-Ms")) {
      response
          .headers()
          .firstValue(name)
          .ifPresent(value -> exchange.getResponseHeaders().set(name, value));
    }
    try (InputStream body = response.body()) {
      exchange.sendResponseHeaders(response.statusCode(), 0);
      byte[] buffer = new byte[8_192];
      for (int length = body.read(buffer);
          length >= 0 && !isOffline.get();
          length = body.read(buffer)) {
        exchange.getResponseBody().write(buffer, 0, length);
        exchange.getResponseBody().flush();
      }
    }
  }

  /** Answers in the gateway's place. */
  void sendJson(int status, String json) throws IOException {
    TestNetwork.sendJson(exchange, status, json);
  }

  void sendError(int status, String code) throws IOException {
    sendJson(status, "{\"error\":\"%s\",\"message\":\"from the proxy\"}".formatted(code));
  }
}
