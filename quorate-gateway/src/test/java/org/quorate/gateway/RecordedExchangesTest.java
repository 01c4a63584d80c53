package org.quorate.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Invite;
import org.quorate.api.Permission;
import org.quorate.client.CredentialIssuer;
import org.quorate.node.QuorateNode;

/**
 * Replays the requests that a release's gateway has answered. A response may gain fields, and must
 * keep all recorded ones. Never change a recording: add one for a release with new endpoints.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RecordedExchangesTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Prose, and what differs between networks. Only the types of these fields are fixed. */
  private static final Set<String> VARIABLE_FIELDS =
      Set.of("message", "detail", "time", "time_ms", "epoch", "owners");

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** This run's transaction IDs, change cursors and invites, by their text in the recording. */
  private final Map<String, String> substitutions = new HashMap<>();

  @ParameterizedTest
  @ValueSource(strings = "0.3.0")
  void answersAsRecorded(String release, @TempDir Path directory) throws Exception {
    List<String> lines = Files.readAllLines(Path.of("src/test/resources/v1", release + ".jsonl"));
    assertThat(lines).isNotEmpty();
    try (QuorateNode node = TestGateway.startNode(directory);
        TestGateway gateway = new TestGateway(node.getInvite())) {
      Invite member =
          new CredentialIssuer(node.getInvite())
              .createMemberInvite("ada", List.of(Permission.parse("read,write:calendar/*")), null);
      substitutions.put("MEMBER_INVITE", member.encode());
      substitutions.put("FULL_INVITE", node.getInvite().encode());
      substitutions.put(
          "FOREIGN_INVITE", Invite.create(List.of(), Invite.DEFAULT_GENESIS).encode());
      for (String line : lines) {
        for (Map.Entry<String, String> substitution : substitutions.entrySet()) {
          line = line.replace(substitution.getKey(), substitution.getValue());
        }
        replayExchange(gateway, MAPPER.readTree(line));
      }
    }
  }

  private void replayExchange(TestGateway gateway, JsonNode recorded) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(gateway.getUri(recorded.get("target").asText()))
            .method(
                recorded.get("method").asText(),
                HttpRequest.BodyPublishers.ofString(recorded.get("body").asText()));
    recorded
        .get("headers")
        .properties()
        .forEach(header -> request.header(header.getKey(), header.getValue().asText()));
    HttpResponse<Stream<String>> response =
        http.send(request.build(), HttpResponse.BodyHandlers.ofLines());

    String context = recorded.toString();
    assertThat(response.statusCode()).as(context).isEqualTo(recorded.get("status").asInt());
    assertThat(response.headers().firstValue("Content-Type"))
        .as(context)
        .hasValue(recorded.get("content_type").asText());
    try (Stream<String> body = response.body()) {
      Iterator<String> lines = body.filter(line -> !line.isEmpty() && !line.equals(":")).iterator();
      for (JsonNode expected : recorded.get("lines")) {
        checkLine(context, expected.asText(), lines.next());
      }
    }
  }

  private void checkLine(String context, String expected, String actual) throws Exception {
    int jsonIndex = expected.indexOf('{');
    if (jsonIndex < 0) {
      assertThat(actual).as(context).isEqualTo(expected);
      return;
    }
    assertThat(actual).as(context).startsWith(expected.substring(0, jsonIndex + 1));
    checkJson(
        context,
        MAPPER.readTree(expected.substring(jsonIndex)),
        MAPPER.readTree(actual.substring(jsonIndex)),
        /* isVariable= */ false);
  }

  private void checkJson(String context, JsonNode expected, JsonNode actual, boolean isVariable) {
    assertThat(actual.getNodeType()).as(context).isEqualTo(expected.getNodeType());
    if (expected.isArray()) {
      assertThat(actual.size()).as(context).isEqualTo(expected.size());
      for (int index = 0; index < expected.size(); index++) {
        checkJson(context + "/" + index, expected.get(index), actual.get(index), isVariable);
      }
    } else if (expected.isObject()) {
      for (Map.Entry<String, JsonNode> field : expected.properties()) {
        String name = field.getKey();
        boolean isNewToken =
            (name.equals("id") || field.getValue().asText().startsWith("changes1."))
                && !substitutions.containsValue(field.getValue().asText());
        if (isNewToken) {
          substitutions.put(field.getValue().asText(), actual.path(name).asText());
        }
        checkJson(
            context + "/" + name,
            field.getValue(),
            actual.path(name),
            isVariable || isNewToken || VARIABLE_FIELDS.contains(name));
      }
    } else if (!isVariable) {
      assertThat(actual.toString()).as(context).isEqualTo(expected.toString());
    }
  }
}
