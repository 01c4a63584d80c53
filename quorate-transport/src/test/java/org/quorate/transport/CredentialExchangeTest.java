package org.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.transport.TestMessages.INVITE;
import static org.quorate.transport.TestMessages.createMessage;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.api.Invite;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Release;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.wire.Credential;
import org.quorate.protocol.wire.InviteData;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RouteRequest;
import org.quorate.transport.TestNetwork.Delivery;
import org.quorate.transport.TestNetwork.Host;

class CredentialExchangeTest {
  private static final Message MESSAGE = createMessage(1, 100);
  private static final Message ROUTE_REQUEST =
      Message.newBuilder().setRouteRequest(RouteRequest.getDefaultInstance()).build();
  private static final Principal ADA =
      Principal.createMember("ada", List.of(Permission.parse("read,debit:deposit/ada")));
  private static final Principal LAPTOP =
      new Principal(Principal.Kind.NODE, "laptop", List.of(), 5, 9, 0);

  private final TestNetwork network = new TestNetwork(/* seed= */ 1);
  private final Invite memberInvite = issueInvite(INVITE, ADA);
  private final Invite nodeInvite = issueInvite(INVITE, LAPTOP);
  private final Host member = addMember(memberInvite, /* instanceId= */ 7);
  private final Host node = addNode(nodeInvite);

  @Test
  void authenticatesMemberWithOneDatagramEachWayAndOneCheck() {
    List<TestNetwork.Datagram> datagrams = network.recordDatagrams();
    node.handler = node.transport::send;

    assertThat(sendAndGetPrincipal(member, node)).isEqualTo(ADA);
    network.runFor(60_000);
    assertThat(sendAndGetPrincipal(member, node)).isEqualTo(ADA);
    network.runFor(600_000);
    assertThat(sendAndGetPrincipal(member, node)).isEqualTo(ADA);

    assertThat(member.deliveries)
        .hasSize(3)
        .first()
        .extracting(Delivery::timeMillis)
        .isEqualTo(100L);
    assertThat(datagrams).hasSize(6);
    assertThat(datagrams.get(2).bytes()).hasSize(173);
    assertThat(node.getCount(TransportCounters.CREDENTIAL_CHECKS)).isEqualTo(1);
    assertThat(member.getCount(TransportCounters.CREDENTIAL_CHECKS)).isZero();
  }

  @Test
  void nodesAuthenticateEachOther() {
    Host fullNode = addNode(INVITE);

    assertThat(sendAndGetPrincipal(node, fullNode)).isEqualTo(LAPTOP);
    assertThat(sendAndGetPrincipal(fullNode, node)).isEqualTo(Principal.ADMINISTRATOR);
  }

  @Test
  void clientsOfOneInviteAreDistinctPeers() {
    Host second = addMember(memberInvite, /* instanceId= */ 8);

    assertThat(sendAndGetPrincipal(member, node)).isEqualTo(ADA);
    assertThat(sendAndGetPrincipal(second, node)).isEqualTo(ADA);

    assertThat(node.deliveries)
        .extracting(delivery -> delivery.sender().publicKey())
        .doesNotHaveDuplicates();
  }

  @Test
  void newPairingOfKnownMemberNeedsNoPublicKeyOperation() {
    sendAndGetPrincipal(member, node);

    assertThat(sendAndGetPrincipal(addMember(memberInvite, 8), node)).isEqualTo(ADA);

    assertThat(node.getCount(TransportCounters.KEY_AGREEMENTS)).isEqualTo(1);
    assertThat(node.getCount(TransportCounters.CREDENTIAL_CHECKS)).isEqualTo(1);
  }

  @Test
  void knownMemberNeverProvesAlteredClaims() {
    Invite altered =
        alterClaims(
            memberInvite, Principal.createMember("ada", List.of(Permission.parse("write:*"))));
    sendAndGetPrincipal(member, node);

    assertThat(sendAndGetPrincipal(addMember(altered, 8), node)).isEqualTo(Principal.ANONYMOUS);
    assertThat(sendAndGetPrincipal(addMember(altered, 9), node)).isEqualTo(Principal.ANONYMOUS);
    assertThat(sendAndGetPrincipal(addMember(memberInvite, 10), node)).isEqualTo(ADA);
  }

  @Test
  void anyNodeSecretIsNotReusedForTheOwnKey() {
    sendToAnyNode(member, node, ROUTE_REQUEST);

    assertThat(sendAndGetPrincipal(addMember(memberInvite, 8), node)).isEqualTo(ADA);
    sendToAnyNode(addMember(memberInvite, 9), node, ROUTE_REQUEST);

    assertThat(node.getMessages()).containsExactly(ROUTE_REQUEST, MESSAGE, ROUTE_REQUEST);
  }

  @Test
  void restartedNodeAsksForCredentialAndLosesNoMessage() {
    node.handler = node.transport::send;
    sendAndGetPrincipal(member, node);
    network.runFor(5_000);
    node.transport.close();
    Host restarted =
        network
        .new Host(
            new Membership(nodeInvite, node.identity, /* isNode= */ true),
            TransportOptions.DEFAULT);
    restarted.moveTo(node.address);

    assertThat(sendAndGetPrincipal(member, restarted)).isEqualTo(ADA);
  }

  @Test
  void nodeThatAddressedMemberFirstStillSeesMember() {
    node.sendMessage(member, MESSAGE);
    network.runFor(1_000);
    node.handler = node.transport::send;

    assertThat(sendAndGetPrincipal(member, node)).isEqualTo(ADA);
    assertThat(member.getMessages()).containsExactly(MESSAGE);
  }

  @Test
  void deliversWithLargestCredentialWhateverTheOrderOfDatagrams() {
    Principal large =
        Principal.createMember(
            "ada",
            List.of(
                Permission.parse("read:" + "a".repeat(500)),
                Permission.parse("read:" + "b".repeat(500))));
    Invite invite = issueInvite(INVITE, large);
    network.jitterMillis = 50;

    for (int instanceId = 0; instanceId < 10; instanceId++) {
      assertThat(sendAndGetPrincipal(addMember(invite, instanceId), node)).isEqualTo(large);
    }
  }

  @Test
  void alteredClaimsProveNothing() {
    Principal writer = Principal.createMember("ada", List.of(Permission.parse("write:*")));
    Principal renamed = new Principal(Principal.Kind.NODE, "other", List.of(), 5, 9, 0);

    for (Host receiver : List.of(node, addNode(INVITE))) {
      assertThat(sendAndGetPrincipal(addMember(alterClaims(memberInvite, writer), 1), receiver))
          .isEqualTo(Principal.ANONYMOUS);
      assertThat(sendAndGetPrincipal(addNode(alterClaims(memberInvite, LAPTOP)), receiver))
          .isEqualTo(Principal.ANONYMOUS);
      assertThat(sendAndGetPrincipal(addNode(alterClaims(nodeInvite, renamed)), receiver))
          .isEqualTo(Principal.ANONYMOUS);
    }
  }

  @Test
  void noKeyInLesserInviteIssuesCredentials() {
    for (Invite invite : List.of(memberInvite, nodeInvite)) {
      InviteData data = invite.getData();
      assertThat(Bytes.indexOf(data.toByteArray(), TestMessages.SECRET.toByteArray())).isNegative();
      for (ByteString key :
          List.of(data.getPrivateKey(), data.getMemberSecret(), data.getAnyNodeKey())) {
        Invite forged =
            Invite.fromData(
                data.toBuilder()
                    .setSecret(key)
                    .setCredential(
                        Credential.newBuilder()
                            .setClaims(Credentials.encodeClaims(Principal.ADMINISTRATOR)))
                    .build());

        assertThat(sendAndGetPrincipal(addNode(forged), addNode(INVITE)))
            .isEqualTo(Principal.ANONYMOUS);
        assertThat(sendAndGetPrincipal(addMember(issueInvite(forged, ADA), 1), node))
            .isEqualTo(Principal.ANONYMOUS);
      }
    }
  }

  @Test
  void presentedCredentialIsUselessWithAnotherKey() {
    Invite copied =
        Invite.fromData(
            memberInvite.getData().toBuilder()
                .setPrivateKey(ByteString.copyFrom(node.identity.toBytes()))
                .build());

    assertThat(sendAndGetPrincipal(addMember(copied, 7), addNode(nodeInvite)))
        .isEqualTo(Principal.ANONYMOUS);
    assertThat(sendAndGetPrincipal(addMember(copied, 7), addNode(INVITE)))
        .isEqualTo(Principal.ANONYMOUS);
  }

  @Test
  void memberAtBootstrapAddressCannotReadRequestOrPassAsNode() {
    Host other = addMember(issueInvite(INVITE, Principal.createMember("bo", List.of())), 0);

    sendToAnyNode(other, member, ROUTE_REQUEST);

    assertThat(member.deliveries).isEmpty();
    assertThat(memberInvite.getData().getAnyNodeKey())
        .isNotEqualTo(nodeInvite.getData().getAnyNodeKey());
    assertThat(sendAndGetPrincipal(member, other)).isEqualTo(ADA);
  }

  @Test
  void memberAuthenticatesBootstrapNodeInOneRoundTrip() {
    node.handler = node.transport::send;

    sendToAnyNode(member, node, ROUTE_REQUEST);

    assertThat(member.deliveries).containsExactly(new Delivery(node.getPeer(), ROUTE_REQUEST, 100));
    assertThat(member.deliveries.get(0).sender().principal()).isEqualTo(LAPTOP);
  }

  @Test
  void anyNodeKeyForgesNoRequestWithAnEffect() {
    for (Invite invite : List.of(INVITE, nodeInvite, memberInvite)) {
      forgeAnyNodeDatagram(Membership.createClient(invite), MESSAGE);
    }
    forgeAnyNodeDatagram(Membership.createClient(memberInvite), ROUTE_REQUEST);

    assertThat(node.getMessages()).containsExactly(ROUTE_REQUEST);
  }

  @Test
  void derivesOneKeyForEachDirection() {
    KeyRing keys = new KeyRing(Membership.createClient(INVITE), 1, new Counters());

    Pairing pairing = keys.getPairing(node.identity.getPublicKey(), /* remoteInstanceId= */ 0);

    assertThat(pairing.sendKey).isNotEqualTo(pairing.receiveKey);
  }

  @Test
  void adjacentSecretsAcceptEachOtherButNotRivalReplacement() {
    Invite replacement = new Issuer(INVITE).replaceSecret(createKey());
    Invite rival = new Issuer(INVITE).replaceSecret(createKey());
    Host newNode = addNode(replacement);

    assertThat(sendAndGetPrincipal(newNode, node)).isEqualTo(replacement.getPrincipal());
    assertThat(sendAndGetPrincipal(node, newNode)).isEqualTo(LAPTOP);
    assertThat(sendAndGetPrincipal(member, newNode)).isEqualTo(ADA);
    assertThat(sendAndGetPrincipal(addNode(rival), newNode)).isEqualTo(Principal.ANONYMOUS);
    assertThat(sendAndGetPrincipal(addNode(new Issuer(rival).replaceSecret(createKey())), newNode))
        .isEqualTo(Principal.ANONYMOUS);
    assertThat(new Authority(replacement).isAuthentic(new Issuer(rival).signRevocation("", 1)))
        .isFalse();
  }

  @Test
  void followsChainOfUpToFiveReplacementsButNoRivalChain() {
    Invite rival = new Issuer(INVITE).replaceSecret(createKey());
    Invite latest = INVITE;
    for (int replacementCount = 1; replacementCount <= 6; replacementCount++) {
      latest = new Issuer(latest).replaceSecret(createKey());
      Membership holder = Membership.createClient(latest);

      assertThat(new Authority(memberInvite).isAuthentic(holder)).isEqualTo(replacementCount <= 5);
      assertThat(new Authority(rival).isAuthentic(holder)).isFalse();
    }
  }

  @Test
  void memberOfNewSecretTrustsNoNodeOfReplacedSecret() {
    Invite replacement = new Issuer(INVITE).replaceSecret(createKey());
    Principal holder =
        new Principal(Principal.Kind.MEMBER, "bo", List.of(), 0, Principal.NO_EXPIRY, 1);
    Membership oldHolder = Membership.createClient(nodeInvite);

    assertThat(new Authority(issueInvite(replacement, holder)).isAuthentic(oldHolder)).isFalse();
    assertThat(new Authority(replacement).isAuthentic(oldHolder)).isTrue();
  }

  /** Sends {@code message} as {@code victim}, using only what the victim presents to any node. */
  private void forgeAnyNodeDatagram(Membership victim, Message message) {
    KeyRing forgerKeys = new KeyRing(Membership.createClient(nodeInvite), 1, new Counters());
    ByteString victimKey = victim.identity.getPublicKey();
    int instanceId = victim.identity.getInstanceId();
    ByteBuffer payload = ByteBuffer.allocate(Frame.MAX_PAYLOAD_BYTES);
    new Frame.Presentation(/* isRequest= */ false, victim.credential.toByteString())
        .writeTo(payload);
    new Frame.Whole(message.toByteArray()).writeTo(payload);
    byte[] datagram = new byte[DatagramTransport.MAX_DATAGRAM_BYTES];
    ByteBuffer output = ByteBuffer.wrap(datagram);
    new Header(
            Release.WIRE_VERSION,
            Header.LONG | Header.ANY_NODE,
            network.random.nextLong(),
            0,
            victimKey,
            instanceId,
            0,
            0)
        .writeTo(output);
    output.putInt(
        Header.TAGGED_BYTES,
        forgerKeys.computeMembershipTag(datagram, Header.TAGGED_BYTES, Peer.UNKNOWN_KEY));
    byte[] key = forgerKeys.derivePairing(victimKey, instanceId, /* isAnyNode= */ true).receiveKey;
    new DatagramCipher()
        .sealPayload(key, datagram, Header.LONG_BYTES, payload.array(), payload.capacity());
    node.transport.receiveDatagram(network.createAddress(), datagram);
  }

  private Principal sendAndGetPrincipal(Host sender, Host receiver) {
    int deliveryCount = receiver.deliveries.size();
    sender.sendMessage(receiver, MESSAGE);
    network.runFor(1_000);
    assertThat(receiver.deliveries).hasSize(deliveryCount + 1);
    return receiver.deliveries.get(deliveryCount).sender().principal();
  }

  private void sendToAnyNode(Host sender, Host receiver, Message message) {
    sender.transport.send(new Peer(Peer.UNKNOWN_KEY, receiver.address), message);
    network.runFor(1_000);
  }

  private static Invite alterClaims(Invite invite, Principal principal) {
    InviteData data = invite.getData();
    return Invite.fromData(
        data.toBuilder()
            .setCredential(
                data.getCredential().toBuilder().setClaims(Credentials.encodeClaims(principal)))
            .build());
  }

  private Invite issueInvite(Invite fullInvite, Principal principal) {
    return new Issuer(fullInvite).issueInvite(principal, createKey());
  }

  private byte[] createKey() {
    return Identity.generate(network.random).toBytes();
  }

  private Host addMember(Invite invite, int instanceId) {
    Identity identity =
        Identity.createInstance(invite.getData().getPrivateKey().toByteArray(), instanceId);
    return network.new Host(identity, invite, TransportOptions.DEFAULT);
  }

  private Host addNode(Invite invite) {
    return network
    .new Host(
        new Membership(invite, Identity.generate(network.random), /* isNode= */ true),
        TransportOptions.DEFAULT);
  }
}
