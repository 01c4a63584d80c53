package org.quorate.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.quorate.api.Invite;
import org.quorate.client.QuorateClient;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;

/** A gateway on loopback, and a caller that checks every response against the OpenAPI file. */
final class TestGateway implements AutoCloseable {
  static final InetSocketAddress LOOPBACK =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  record Reply(int status, String body) {
    JsonNode parseJson() throws IOException {
      return MAPPER.readTree(body);
    }

    String getField(String pointer) throws IOException {
      return parseJson().requiredAt(pointer).asText();
    }
  }

  final QuorateClient client;
  private final Gateway gateway;
  private final JsonNode specification;

  TestGateway(Invite invite) throws IOException {
    this(QuorateClient.connect(invite));
  }

  /** Closes {@code client} with the gateway. */
  TestGateway(QuorateClient client) throws IOException {
    this(client, new GatewayConfig(LOOPBACK, null, Set.of(), 16, 16, Duration.ofSeconds(30)));
  }

  TestGateway(Invite invite, GatewayConfig config) throws IOException {
    this(QuorateClient.connect(invite), config);
  }

  private TestGateway(QuorateClient client, GatewayConfig config) throws IOException {
    this.client = client;
    gateway = new Gateway(client, config);
    specification = MAPPER.readTree(getUri("/openapi.json").toURL().openStream().readAllBytes());
  }

  /** Creates a network of one node. */
  static QuorateNode startNode(Path directory) throws IOException {
    NodeConfig config =
        NodeConfig.newBuilder().setDataDirectory(directory).setListenAddress(LOOPBACK).build();
    QuorateNode.createNetwork(
        config,
        Invite.DEFAULT_GENESIS.toBuilder().setEligibilityMillis(0).setSingleNode(true).build());
    return QuorateNode.start(config);
  }

  /** Polls until the test's timeout. */
  static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(50);
    }
  }

  URI getUri(String target) {
    return gateway.getUri().resolve(target);
  }

  Reply sendGet(String target, String... headers) throws Exception {
    return sendRequest("GET", target, "", headers);
  }

  /** Sends {@code json}, in which single quotes stand for double quotes. */
  Reply sendTransaction(String method, String target, String json) throws Exception {
    String body = json.replace('\'', '"');
    checkNamedSchema("Transaction", body);
    return sendRequest(method, target, body, "Content-Type", "application/json");
  }

  Reply sendRequest(String method, String target, String body, String... headers) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(getUri(target)).method(method, BodyPublishers.ofString(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    HttpResponse<String> response = HTTP.send(request.build(), BodyHandlers.ofString());
    checkResponse(response);
    return new Reply(response.statusCode(), response.body());
  }

  Stream<String> openWatch(String query) throws Exception {
    return HTTP.send(
            HttpRequest.newBuilder(getUri("/v1/watch?" + query)).build(), BodyHandlers.ofLines())
        .body();
  }

  /** Opens a connection and sends {@code text}, for what an HTTP library refuses to send. */
  Socket sendRaw(String text) throws IOException {
    Socket socket = new Socket(LOOPBACK.getAddress(), gateway.getUri().getPort());
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  /** Sends {@code text}, and returns all that arrives until the gateway closes the connection. */
  String exchangeRaw(String text) throws IOException {
    try (Socket socket = sendRaw(text)) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  /** Validates {@code json} against the schema that the OpenAPI file calls {@code name}. */
  void checkNamedSchema(String name, String json) throws IOException {
    checkSchema(MAPPER.createObjectNode().put("$ref", "#/components/schemas/" + name), json);
  }

  @Override
  public void close() {
    gateway.close();
    client.close();
  }

  private void checkResponse(HttpResponse<String> response) throws IOException {
    String path = response.uri().getPath().replaceFirst("(?<=/transactions/|/calls/)[^/]+", "{id}");
    String method = response.request().method().toLowerCase(Locale.ROOT);
    JsonNode declared =
        response.statusCode() == 404 || response.statusCode() == 405
            ? specification.at("/components/responses/Error")
            : specification
                .required("paths")
                .required(path)
                .required(method)
                .requiredAt("/responses/" + response.statusCode());
    if (declared.has("$ref")) {
      declared = specification.requiredAt(declared.get("$ref").asText().substring(1));
    }
    String type = response.headers().firstValue("Content-Type").orElseThrow().split(";")[0];
    JsonNode schema = declared.required("content").required(type).required("schema");
    if (type.equals("application/json")) {
      checkSchema(schema, response.body());
    }
  }

  private void checkSchema(JsonNode schema, String json) throws IOException {
    ObjectNode root = schema.deepCopy();
    root.set("components", specification.get("components"));
    SchemaRegistry registry = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
    assertThat(registry.getSchema(root).validate(MAPPER.readTree(json))).as(json).isEmpty();
  }
}
