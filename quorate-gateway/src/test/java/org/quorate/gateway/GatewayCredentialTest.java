package org.quorate.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.Invite;
import org.quorate.api.Permission;
import org.quorate.client.CallerClients;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.gateway.TestGateway.Reply;
import org.quorate.node.QuorateNode;

@Timeout(120)
class GatewayCredentialTest {
  private static final String SNAPSHOT = "/v1/snapshot?key=calendar/drill";

  private QuorateNode node;
  private CredentialIssuer issuer;
  private TestGateway gateway;

  @BeforeEach
  void startGateway(@TempDir Path directory) throws IOException {
    node = TestGateway.startNode(directory);
    issuer = new CredentialIssuer(node.getInvite());
    gateway = new TestGateway(node.getInvite());
  }

  @AfterEach
  void stopGateway() {
    gateway.close();
    node.close();
  }

  @Test
  void servesCallerWithItsOwnRightsUntilRevoked() throws Exception {
    Invite ada = createMember("ada");

    assertThat(putRecord(ada, "calendar/drill").status()).isEqualTo(200);
    assertThat(putRecord(ada, "ban/ada").getField("/reason")).isEqualTo("forbidden");
    for (String target :
        List.of("/v1/snapshot?key=ban/ada", "/v1/watch?key=ban/ada", "/v1/status", "/metrics")) {
      assertThat(sendGet(ada, target).status()).as(target).isEqualTo(403);
    }
    issuer.revokeCredentials(gateway.client, "ada");

    Reply inFlight = putRecord(ada, "calendar/drill");
    assertThat(inFlight.getField("/outcome")).isEqualTo("unknown");
    assertThat(List.of(inFlight, sendGet(ada, SNAPSHOT)))
        .allMatch(reply -> reply.status() == 401 && reply.body().contains("is revoked"));
  }

  @Test
  void startedTransactionIsUnknownIfGatewaysOwnCredentialEnds() throws Exception {
    gateway.close();
    gateway = new TestGateway(createMember("gateway"));
    String id = gateway.client.createPortableTransactionId().toString();
    assertThat(gateway.sendGet(SNAPSHOT).status()).isEqualTo(200);
    try (QuorateClient operator = QuorateClient.connect(node.getInvite())) {
      issuer.revokeCredentials(operator, "gateway");
    }

    Reply reply =
        gateway.sendTransaction(
            "PUT", "/v1/transactions/" + id, "{'put': {'calendar/drill': 'x'}}");

    assertThat(reply.status()).isEqualTo(504);
    assertThat(reply.getField("/outcome")).isEqualTo("unknown");
    assertThat(reply.getField("/id")).isEqualTo(id);
    assertThat(gateway.sendGet(SNAPSHOT).body()).contains("is revoked");
  }

  /** Another gateway behind the same token may have committed a copy of the request. */
  @Test
  void rejectionOfForeignIdNamesIdOnlyToCallerWithInvite() throws Exception {
    String target = "/v1/transactions/" + gateway.client.createPortableTransactionId();
    String body = "{\"put\": {\"calendar/drill\": \"x\"}}";
    gateway.close();
    gateway = new TestGateway(createMember("gateway"));

    Reply tokenReply = gateway.sendTransaction("PUT", target, body);
    Reply inviteReply =
        gateway.sendRequest(
            "PUT",
            target,
            body,
            "Content-Type",
            "application/json",
            "Authorization",
            "Bearer " + createMember("ada").encode());

    assertThat(List.of(tokenReply, inviteReply)).allMatch(reply -> reply.status() == 403);
    assertThat(tokenReply.parseJson().has("id")).isFalse();
    assertThat(inviteReply.parseJson().has("id")).isTrue();
  }

  @Test
  void gatewayOfEarlierGenerationIsUnavailableToCallerOfLaterOne() throws Exception {
    Invite second = node.getInvite().withGeneration(2);
    List<String> headers = new ArrayList<>();
    for (Invite invite :
        List.of(node.getInvite(), second.withGeneration(3), node.getInvite().withGeneration(4))) {
      try (QuorateClient client = QuorateClient.connect(invite)) {
        headers.add(CallerClients.formatGeneration(client));
      }
    }
    gateway.close();
    gateway = new TestGateway(second);

    List<String> errors = new ArrayList<>();
    for (String header : headers) {
      errors.add(gateway.sendGet(SNAPSHOT, "Quorate-Generation", header).getField("/error"));
    }

    assertThat(errors).containsExactly("generation_changed", "unavailable", "generation_changed");
  }

  @Test
  void watchEndsWithoutErrorEventIfGatewaysOwnCredentialEnds() throws Exception {
    gateway.close();
    gateway = new TestGateway(createMember("gateway"));

    try (Stream<String> lines = gateway.openWatch("key=calendar/drill");
        QuorateClient operator = QuorateClient.connect(node.getInvite())) {
      issuer.revokeCredentials(operator, "gateway");

      assertThat(lines).doesNotContain("event: error");
    }
    assertThat(gateway.sendGet("/v1/watch?key=calendar/drill").status()).isEqualTo(503);
  }

  @Test
  void badInviteNeverFallsBackToGatewaysOwnAccess() throws Exception {
    String text = createMember("ada").encode();
    Invite foreign = Invite.create(List.of(), Invite.DEFAULT_GENESIS);
    Invite altered =
        Invite.fromData(
            createMember("ada").getData().toBuilder()
                .setCredential(createMember("ben").getData().getCredential())
                .build());

    for (String header :
        List.of(
            text,
            "Bearer undefined",
            "Bearer " + text.substring(0, 99),
            "Bearer " + foreign.encode(),
            "Bearer " + altered.encode())) {
      assertThat(gateway.sendGet(SNAPSHOT, "Authorization", header).status()).isEqualTo(401);
    }
  }

  @Test
  void convertsOnlyAuthenticInviteOfAnotherGeneration() throws Exception {
    gateway.close();
    gateway = new TestGateway(node.getInvite().withGeneration(Long.MAX_VALUE));
    Invite ada = createMember("ada");
    Invite outdated = ada.withBootstrapAddresses(List.of());

    for (String target : List.of(SNAPSHOT, "/v1/watch?key=calendar/drill")) {
      Reply reply = sendGet(outdated, target);
      assertThat(reply.status()).isEqualTo(401);
      assertThat(reply.getField("/error")).isEqualTo("generation_changed");
      assertThat(reply.body())
          .contains("\"generation\":\"9223372036854775807\"")
          .doesNotContain("quorate:");
      assertThat(reply.getField("/bootstrap_addresses/0"))
          .isEqualTo(ada.getBootstrapAddresses().get(0));
    }
    assertThat(Invite.parse(sendGet(outdated, "/v1/invite").getField("/invite")))
        .isEqualTo(ada.withGeneration(Long.MAX_VALUE));

    Invite altered =
        Invite.fromData(
            ada.getData().toBuilder()
                .setCredential(createMember("ben").getData().getCredential())
                .build());
    for (String target : List.of(SNAPSHOT, "/v1/invite")) {
      assertThat(sendGet(altered, target).getField("/error")).isEqualTo("unauthorized");
    }
    assertThat(gateway.sendGet("/v1/invite").getField("/error")).isEqualTo("unauthorized");
  }

  @Test
  void returnsCallerToEarlierGenerationOnlyAfterOperatorHas() throws Exception {
    Invite converted = createMember("ada").withGeneration(7);
    assertThat(sendGet(converted, SNAPSHOT).status()).isEqualTo(503);
    assertThat(sendGet(converted, "/v1/invite").status()).isEqualTo(503);

    gateway.close();
    gateway = new TestGateway(node.getInvite().withGeneration(7).withGeneration(0));
    assertThat(sendGet(converted, SNAPSHOT).getField("/generation")).isEqualTo("0");
  }

  @Test
  void sendsNothingToAddressesInCallersInvite() throws Exception {
    try (DatagramChannel listener = DatagramChannel.open().bind(TestGateway.LOOPBACK)) {
      listener.configureBlocking(false);
      Invite redirected =
          createMember("ada")
              .withBootstrapAddresses(List.of("127.0.0.1:" + listener.socket().getLocalPort()));

      assertThat(sendGet(redirected, SNAPSHOT).status()).isEqualTo(200);
      assertThat(listener.receive(ByteBuffer.allocate(1))).isNull();
    }
  }

  @Test
  void needsNoRightsOfItsOwn() throws Exception {
    gateway.close();
    gateway = new TestGateway(issuer.createMemberInvite("gateway", List.of(), null));

    assertThat(gateway.sendGet(SNAPSHOT).status()).isEqualTo(403);
    assertThat(gateway.sendGet("/health/ready").status()).isEqualTo(200);
    assertThat(gateway.sendGet("/metrics").status()).isEqualTo(200);
    assertThat(sendGet(createMember("ada"), SNAPSHOT).status()).isEqualTo(200);
  }

  @Test
  void boundsIdleClientsAndClosesThem() throws Exception {
    long initialCount = countOpenFiles();
    for (int index = 0; index < 2 * CallerPool.MAX_IDLE_CLIENT_COUNT; index++) {
      assertThat(sendGet(createMember("member-" + index), SNAPSHOT).status()).isEqualTo(200);
    }

    // Each client has one socket. The margin is for the node's files and the test's connection.
    assertThat(countOpenFiles() - initialCount)
        .isCloseTo(CallerPool.MAX_IDLE_CLIENT_COUNT, Offset.offset(10L));
    gateway.close();
    assertThat(countOpenFiles()).isLessThan(initialCount + 10);
  }

  private static long countOpenFiles() {
    return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getOpenFileDescriptorCount();
  }

  private Invite createMember(String subject) {
    return issuer.createMemberInvite(
        subject, List.of(Permission.parse("read,write:calendar/*")), null);
  }

  private Reply sendGet(Invite invite, String target) throws Exception {
    return gateway.sendGet(target, "Authorization", "Bearer " + invite.encode());
  }

  private Reply putRecord(Invite invite, String key) throws Exception {
    return gateway.sendRequest(
        "POST",
        "/v1/transactions",
        "{\"put\": {\"" + key + "\": \"x\"}}",
        "Content-Type",
        "application/json",
        "Authorization",
        "Bearer " + invite.encode());
  }
}
