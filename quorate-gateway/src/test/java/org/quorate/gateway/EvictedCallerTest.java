package org.quorate.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Invite;
import org.quorate.api.Outcome;
import org.quorate.api.Permission;
import org.quorate.api.TransactionId;
import org.quorate.client.ClientInstrumentation;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.gateway.TestGateway.Reply;
import org.quorate.node.QuorateNode;
import org.quorate.protocol.runtime.MessageHandler;

/** A caller with unfinished work, whose idle client becomes the least recently used one. */
@Tag("slow")
@Timeout(240)
class EvictedCallerTest {
  private static final class ClientCounter extends ClientInstrumentation {
    final AtomicInteger clientCount = new AtomicInteger();

    QuorateClient connectCountedClient(Invite invite) throws IOException {
      return connectClient(invite);
    }

    @Override
    protected MessageHandler wrapHandler(MessageHandler handler) {
      clientCount.incrementAndGet();
      return handler;
    }
  }

  /** No node has seen the ID. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abortsUnknownId(boolean hasFullInvite, @TempDir Path directory) throws Exception {
    AtomicBoolean isDisconnected = new AtomicBoolean();
    try (QuorateNode node = TestGateway.startNode(directory);
        QuorateClient operator = QuorateClient.connect(node.getInvite());
        TestGateway gateway =
            new TestGateway(
                SendFilter.connectClient(
                    hasFullInvite ? node.getInvite() : createMember(node, "gateway"),
                    message -> !isDisconnected.get()))) {
      operator.getRecord("ready");
      Invite ada = createMember(node, "ada");
      String id = sendRequest(gateway, ada, "POST", "/v1/ids", "").getField("/id");
      isDisconnected.set(true);
      Reply reply =
          sendRequest(
              gateway,
              ada,
              "PUT",
              "/v1/transactions/" + id + "?timeout_ms=1000",
              "{\"put\": {\"calendar/drill\": \"ada\"}}");
      assertThat(reply.getField("/outcome")).isEqualTo("unknown");
      isDisconnected.set(false);

      sendRequestsOfOtherMembers(gateway, node);

      assertThat(pollOutcome(operator, TransactionId.parse(id))).isEqualTo(Outcome.ABORTED);
    }
  }

  @Test
  void keepsClientThatHoldsLocksOfFunction(@TempDir Path directory) throws Exception {
    ClientCounter counter = new ClientCounter();
    try (QuorateNode node = TestGateway.startNode(directory);
        TestGateway gateway = new TestGateway(counter.connectCountedClient(node.getInvite()))) {
      gateway.client.getRecord("ready");
      Invite ada = createMember(node, "ada");
      String id = sendRequest(gateway, ada, "POST", "/v1/ids", "").getField("/id");
      Stopwatch hold = Stopwatch.createStarted();
      String read = "/v1/snapshot?key=calendar/drill&call_tag=1&hold_ms=10000&transaction=" + id;
      assertThat(sendRequest(gateway, ada, "GET", read, "").body()).contains("lock_holder");
      sendRequestsOfOtherMembers(gateway, node);
      assumeTrue(hold.elapsed().toSeconds() < 9, "the locks have not expired");
      int initialCount = counter.clientCount.get();

      sendRequest(gateway, ada, "GET", "/v1/time", "");

      assertThat(counter.clientCount).hasValue(initialCount);
    }
  }

  private static void sendRequestsOfOtherMembers(TestGateway gateway, QuorateNode node)
      throws Exception {
    for (int index = 0; index < CallerPool.MAX_IDLE_CLIENT_COUNT; index++) {
      sendRequest(gateway, createMember(node, "member-" + index), "GET", "/v1/time", "");
    }
  }

  private static Outcome pollOutcome(QuorateClient client, TransactionId id) throws Exception {
    long endNanos = System.nanoTime() + Duration.ofSeconds(60).toNanos();
    while (client.peekOutcome(id) == Outcome.UNKNOWN && System.nanoTime() < endNanos) {
      Thread.sleep(500);
    }
    return client.peekOutcome(id);
  }

  private static Invite createMember(QuorateNode node, String subject) {
    return new CredentialIssuer(node.getInvite())
        .createMemberInvite(subject, List.of(Permission.parse("read,write:calendar/*")), null);
  }

  private static Reply sendRequest(
      TestGateway gateway, Invite invite, String method, String target, String body)
      throws Exception {
    return gateway.sendRequest(
        method,
        target,
        body,
        "Content-Type",
        "application/json",
        "Authorization",
        "Bearer " + invite.encode());
  }
}
