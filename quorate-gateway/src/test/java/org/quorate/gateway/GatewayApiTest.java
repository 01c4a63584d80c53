package org.quorate.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.gateway.TestGateway.waitUntil;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Iterator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.client.QuorateClient;
import org.quorate.gateway.TestGateway.Reply;
import org.quorate.gateway.http.WebServer;
import org.quorate.gateway.metrics.NodeMetricsServer;
import org.quorate.node.QuorateNode;
import org.quorate.procedure.ProcedureRegistry;

/** The API against a real node. {@link TestGateway} checks each response against its schema. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GatewayApiTest {
  private static QuorateNode node;
  private static TestGateway gateway;

  @BeforeAll
  static void startGateway(@TempDir Path directory) throws IOException {
    node = TestGateway.startNode(directory);
    gateway = new TestGateway(node.getInvite());
  }

  @AfterAll
  static void stopGateway() {
    gateway.close();
    node.close();
  }

  @Test
  void commitsAndReadsEveryKindOfWrite() throws Exception {
    String key = "a/é &+%\n";
    Reply result =
        commitTransaction(
            "{'put': {'a/é &+%\\n': 'text', 'binary': {'value_base64': '/w=='}},"
                + " 'delete': ['gone'], 'add': {'sum': {'delta': 5}}, 'append': {'log': 'x'}}");
    Reply snapshot =
        gateway.sendGet(
            "/v1/snapshot?key=%s&key=binary&key=gone&key=sum&key=log"
                .formatted(URLEncoder.encode(key, UTF_8)));

    assertThat(result.status()).isEqualTo(200);
    assertThat(snapshot.getField("/records/0/key")).isEqualTo(key);
    assertThat(snapshot.getField("/records/1/value_base64")).isEqualTo("/w==");
    assertThat(snapshot.parseJson().findValuesAsText("value"))
        .containsExactly("text", "null", "5", "x");
  }

  @Test
  void callsProcedure() throws Exception {
    try (QuorateClient operator = QuorateClient.connect(node.getInvite())) {
      new ProcedureRegistry(operator)
          .publishProcedure(
              """
              {"name": "twice", "parameters": {"n": {"type": "integer", "min": 0, "max": 9}},
               "require": [{"name": "positive", "condition": "n > 0"}], "result": "2 * n"}
              """);
    }
    String target = "/v1/calls/" + gateway.sendRequest("POST", "/v1/ids", "").getField("/id");

    Reply committed = sendCall("PUT", target, "{'n': 2}");
    Reply declined = sendCall("POST", "/v1/calls", "{'n': '0'}");

    assertThat(committed.getField("/result")).isEqualTo("4");
    assertThat(sendCall("PUT", target, "{'n': 3}").getField("/error")).isEqualTo("id_reused");
    assertThat(declined.status()).isEqualTo(422);
    assertThat(declined.getField("/requirement")).isEqualTo("positive");
    assertThat(sendCall("POST", "/v1/calls", "{}").getField("/kind")).isEqualTo("invalid_argument");
    assertThat(sendCall("POST", "/v1/calls", "{'n': 1.5}").status()).isEqualTo(400);
    assertThat(sendCall("PUT", target + "?function=true", "{}").status()).isEqualTo(400);
  }

  private static Reply sendCall(String method, String target, String arguments) throws Exception {
    String body = "{'procedure': 'twice', 'arguments': " + arguments + "}";
    return gateway.sendRequest(
        method, target, body.replace('\'', '"'), "Content-Type", "application/json");
  }

  @Test
  void mapsRefusalsToStatusCodes() throws Exception {
    Reply conflict = commitTransaction("{'expect': {'refused': 7}, 'put': {'refused': 'x'}}");
    Reply guard = commitTransaction("{'add': {'refused': {'delta': -1, 'min': 0}}}");

    assertThat(conflict.status()).isEqualTo(409);
    assertThat(conflict.getField("/reason")).isEqualTo("conflict");
    assertThat(guard.status()).isEqualTo(422);
    assertThat(guard.body())
        .contains("\"kind\":\"below_minimum\",\"key\":\"refused\",\"retryable\":false");
    assertThat(gateway.sendGet("/v1/snapshot?key=refused").getField("/records/0/version"))
        .isEqualTo("0");
  }

  @Test
  void appliesIdOnceAcrossGateways() throws Exception {
    String path = createTransactionPath(gateway);
    String json = "{'expect': {'once': 0}, 'add': {'once': {'delta': 1}}}";
    try (TestGateway other = new TestGateway(node.getInvite())) {
      assertThat(other.sendTransaction("PUT", path, json).status()).isEqualTo(200);
    }

    // The gateway that created the ID sees a stale version, and must not call that a refusal.
    assertThat(gateway.sendTransaction("PUT", path, json).status()).isEqualTo(200);
    assertThat(gateway.sendTransaction("PUT", path, json).getField("/by_earlier_call"))
        .isEqualTo("true");
    assertThat(gateway.sendTransaction("PUT", path, "{'delete': ['once']}").getField("/error"))
        .isEqualTo("id_reused");
    assertThat(gateway.sendGet("/v1/snapshot?key=once").getField("/records/0/value"))
        .isEqualTo("1");
    assertThat(gateway.sendGet(path).getField("/outcome")).isEqualTo("committed");
    assertThat(gateway.sendRequest("POST", path + "/resolve", "").getField("/outcome"))
        .isEqualTo("committed");
  }

  @Test
  void tellsNetworkTime() throws Exception {
    Reply reply = gateway.sendGet("/v1/time");

    assertThat(Instant.parse(reply.getField("/time")))
        .isEqualTo(Instant.ofEpochMilli(Long.parseLong(reply.getField("/time_ms"))))
        .isBetween(Instant.now().minusSeconds(60), Instant.now().plusSeconds(60));
  }

  @Test
  void lookupIsPassiveButResolveAborts() throws Exception {
    String peekedPath = createTransactionPath(gateway);
    String resolvedPath = createTransactionPath(gateway);

    assertThat(gateway.sendGet(peekedPath).getField("/outcome")).isEqualTo("unknown");
    assertThat(gateway.sendRequest("POST", resolvedPath + "/resolve", "").getField("/outcome"))
        .isEqualTo("aborted");

    String json = "{'put': {'late': 'x'}}";
    assertThat(gateway.sendTransaction("PUT", peekedPath, json).status()).isEqualTo(200);
    assertThat(gateway.sendTransaction("PUT", resolvedPath, json).getField("/reason"))
        .isEqualTo("aborted");
  }

  @Test
  void reportsAnUnreachableNetwork(@TempDir Path directory) throws Exception {
    QuorateNode stoppedNode = TestGateway.startNode(directory);
    try (TestGateway isolated = new TestGateway(stoppedNode.getInvite())) {
      waitUntil(() -> isolated.sendGet("/health/ready").status() == 200);
      String path = createTransactionPath(isolated);
      stoppedNode.close();
      String json = "{'put': {'key': 'x'}}";

      assertThat(isolated.sendGet("/v1/snapshot?key=a&timeout_ms=200").status()).isEqualTo(503);
      assertThat(isolated.sendTransaction("POST", "/v1/transactions?timeout_ms=200", json).status())
          .isEqualTo(503);
      // Another gateway may have committed this ID, so its outcome is unknown.
      assertThat(isolated.sendTransaction("PUT", path + "?timeout_ms=200", json).status())
          .isEqualTo(504);
      assertThat(isolated.sendRequest("POST", path + "/resolve?timeout_ms=200", "").status())
          .isEqualTo(504);
      waitUntil(() -> isolated.sendGet("/health/ready").status() == 503);
      assertThat(isolated.sendGet("/health/live").status()).isEqualTo(200);
    }
  }

  @Test
  void streamsChangesAsEvents() throws Exception {
    try (Stream<String> lines = gateway.openWatch("key=left&key=right")) {
      Iterator<Reply> events =
          lines
              .filter(line -> line.startsWith("data: "))
              .map(line -> new Reply(200, line.substring(6)))
              .iterator();
      assertThat(events.next().parseJson().findValuesAsText("version")).containsExactly("0", "0");

      commitTransaction("{'put': {'left': '\\n\\ndata: forged', 'right': 'b'}}");

      Reply event = events.next();
      assertThat(event.parseJson().findValuesAsText("value"))
          .containsExactly("\n\ndata: forged", "b");
      gateway.checkNamedSchema("Snapshot", event.body());
    }
  }

  @Test
  void reportsActivityOfOtherClients() throws Exception {
    waitUntil(
        () -> {
          gateway.client.runTransaction(
              gateway.client.createTransactionId(), transaction -> transaction.put("busy", "x"));
          Reply status = gateway.sendGet("/v1/status");
          return status.parseJson().at("/activity/busiest_records/0/key").asText().equals("busy")
              && status.parseJson().at("/activity/commits_per_second").asDouble() > 0;
        });

    assertThat(gateway.sendGet("/v1/locate?key=busy").getField("/owners/0/id"))
        .isEqualTo(node.getAddress().id());
  }

  @Test
  void servesMetricsOfGatewayAndNode() throws Exception {
    commitTransaction("{'put': {'secret-key': 'x'}}");
    gateway.sendGet("/secret-path");

    assertThat(gateway.sendGet("/metrics").body())
        .contains("\nquorate_network_reachable_nodes 1.0\n", "\njvm_memory_used_bytes{")
        .contains("quorate_gateway_transactions_total{outcome=\"committed\",reason=\"none\"}")
        .contains("_seconds_count{route=\"/v1/transactions\",status=\"200\"}")
        .doesNotContain("secret");
    try (WebServer server = NodeMetricsServer.startServer(TestGateway.LOOPBACK, node)) {
      assertThat(gateway.sendGet(server.getUri() + "metrics").body())
          .contains("\nquorate_node_roles{phase=\"active\"} 1.0\n", "\nquorate_node_locks ")
          .contains("\nquorate_node_datagrams_received_total ", "\nprocess_cpu_seconds_total ")
          .contains("\nquorate_node_delegation_duration_seconds_bucket{le=\"32.768\"} ")
          .containsPattern("quorate_node_sync_duration_seconds_count [1-9]")
          .containsPattern("quorate_node_queue_wait_duration_seconds_count [1-9]")
          .containsPattern("quorate_node_lock_hold_duration_seconds_count [1-9]")
          .doesNotContain("secret");
      assertThat(gateway.sendGet(server.getUri() + "health/ready").status()).isEqualTo(200);
    }
  }

  @Test
  void stoppedNodeIsNotReady(@TempDir Path directory) throws Exception {
    QuorateNode stoppedNode = TestGateway.startNode(directory);
    stoppedNode.close();
    try (WebServer server = NodeMetricsServer.startServer(TestGateway.LOOPBACK, stoppedNode)) {
      Reply reply = gateway.sendGet(server.getUri() + "health/ready");

      assertThat(reply.status()).isEqualTo(503);
      assertThat(reply.getField("/message")).contains("not running");
    }
  }

  @Test
  void acceptsTheLongestQuery() throws Exception {
    String query =
        IntStream.range(10, 74)
            .mapToObj(index -> "key=" + index + "%C3%A9".repeat(255))
            .collect(Collectors.joining("&"));

    assertThat(gateway.sendGet("/v1/snapshot?" + query).parseJson().get("records")).hasSize(64);
    assertThat(gateway.sendGet("/v1/snapshot?key=a&" + query).getField("/message"))
        .isEqualTo(
            "request has 65 records; the limit is 64, or 1024 for a snapshot with a maximum staleness");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GET    | /v1/snapshot                    | 400 | missing query parameter "key"
          GET    | /v1/snapshot?key=               | 400 | key is empty
          GET    | /v1/snapshot?key=%FF            | 400 | not percent-encoded UTF-8
          GET    | /v1/snapshot?key=a%C3           | 400 | not percent-encoded UTF-8
          GET    | /v1/snapshot?keys=a             | 400 | unknown query parameter "keys"
          GET    | /v1/snapshot?key=a&timeout_ms=0 | 400 | from 1 to 60000, got "0"
          GET    | /v1/locate?key=a&key=b          | 400 | expected one key, got 2
          GET    | /v1/watch?key=                  | 400 | key is empty
          GET    | /v1/transactions/7              | 400 | version 7 UUID, got "7"
          POST   | /v1/transactions                | 400 | expected an object, got no input
          DELETE | /v1/snapshot                    | 405 | takes GET, POST, got DELETE
          GET    | /v2/snapshot                    | 404 | no endpoint
          """)
  void explainsBadRequest(String method, String target, int status, String message)
      throws Exception {
    Reply reply = gateway.sendRequest(method, target, "", "Content-Type", "application/json");

    assertThat(reply.status()).isEqualTo(status);
    assertThat(reply.getField("/message")).contains(message);
  }

  private static Reply commitTransaction(String json) throws Exception {
    return gateway.sendTransaction("POST", "/v1/transactions", json);
  }

  private static String createTransactionPath(TestGateway source) throws Exception {
    return "/v1/transactions/" + source.sendRequest("POST", "/v1/ids", "").getField("/id");
  }
}
