package org.quorate.transport;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.wire.Credential;
import org.quorate.protocol.wire.CredentialClaims;
import org.quorate.protocol.wire.Message;
import org.quorate.transport.SigningKey.Context;
import org.quorate.transport.SigningKey.Verifier;

/**
 * Presents the local credential with the first messages to a peer, and verifies the credentials of
 * peers. A receiver that lacks a credential holds the messages and asks for it, which costs a round
 * trip only after it has restarted or evicted the sender.
 */
final class CredentialExchange {
  /** A client expects a node to remember its credential for this long after the last reply. */
  private static final long PRESENTATION_LIFETIME_MILLIS = 120_000;

  /** A node that stays silent for longer is probably down, and asks once it is back. */
  private static final long MAX_UNANSWERED_MILLIS = 30_000;

  private static final ByteString ROUTED_NODE_CLAIMS =
      CredentialClaims.newBuilder().setKind(CredentialClaims.Kind.NODE).build().toByteString();

  /** A node's credential with an endorsement and a typical subject. */
  private static final int EXPECTED_CREDENTIAL_BYTES = 320;

  private final Membership membership;
  private final Authority authority;
  private final KeyRing keyRing;
  private final Outbox outbox;
  private final Counters counters;
  private final Frame.Presentation presentation;
  private final Frame.Presentation presentationWithRequest;

  CredentialExchange(Membership membership, KeyRing keyRing, Outbox outbox, Counters counters) {
    this.membership = membership;
    this.keyRing = keyRing;
    this.outbox = outbox;
    this.counters = counters;
    authority = new Authority(membership.invite);
    ByteString credential = membership.credential.toByteString();
    presentation = new Frame.Presentation(/* isRequest= */ false, credential);
    presentationWithRequest = new Frame.Presentation(/* isRequest= */ true, credential);
  }

  Frame.Presentation getPresentation() {
    return presentation;
  }

  /** Queues the local credential ahead of a message, unless the remote side should have it. */
  void prepareSend(Connection connection, long nowMillis) {
    Pairing pairing = connection.pairing;
    if (pairing.claims == null
        && (membership.isNode || pairing.remoteKey.equals(Peer.UNKNOWN_KEY))) {
      requestCredential(connection);
      return;
    }
    if (pairing.claims == null) {
      // A client learns keys only from authenticated nodes, so it need not check 40 owners itself.
      keyRing.storePairing(pairing, ROUTED_NODE_CLAIMS);
    }
    if (!membership.isNode && nowMillis - pairing.lastHeardMillis > PRESENTATION_LIFETIME_MILLIS) {
      if (pairing.presentationStartMillis <= pairing.lastHeardMillis) {
        pairing.presentationStartMillis = nowMillis;
      }
      if (nowMillis - pairing.presentationStartMillis <= MAX_UNANSWERED_MILLIS) {
        presentCredential(connection);
      }
    }
  }

  void presentCredential(Connection connection) {
    outbox.queuePresentation(connection, presentation, 0);
  }

  /** Asks for the remote side's credential, and presents the local one, which may be new too. */
  void requestCredential(Connection connection) {
    outbox.queuePresentation(connection, presentationWithRequest, EXPECTED_CREDENTIAL_BYTES);
  }

  /** Handles a credential in a datagram that {@code pairing} has opened. */
  void handlePresentation(Connection connection, Pairing pairing, Frame.Presentation frame) {
    try {
      Credential credential = Credential.parseFrom(frame.credential());
      if (!credential.getClaims().equals(pairing.claims)
          && !ROUTED_NODE_CLAIMS.equals(pairing.claims)) {
        verifyCredential(pairing, credential);
      }
    } catch (InvalidProtocolBufferException exception) {
      counters.increment(TransportCounters.MESSAGES_MALFORMED);
      return;
    }
    if (connection.pairing.claims == null) {
      keyRing.storePairing(connection.pairing, pairing.claims);
    }
    if (frame.isRequest()) {
      presentCredential(connection);
    }
  }

  /** Returns the form of {@code message} that goes to {@link Peer#UNKNOWN_KEY}. */
  byte[] signAnyNodeMessage(byte[] message) {
    SigningKey key = membership.signingKey;
    if (key == null) {
      return message;
    }
    ByteString content = keyRing.getLocalKey().concat(ByteString.copyFrom(message));
    return Bytes.concat(message, key.signContent(Context.MESSAGE, content).toByteArray());
  }

  /**
   * Reverses {@link #signAnyNodeMessage}, or returns null. Every node, a revoked one too, has the
   * any-node key, and so can forge such a datagram from any sender. Members cannot sign, so they
   * may only ask for routes and status, whose answers a forger cannot read.
   */
  byte @Nullable [] verifyAnyNodeMessage(Pairing pairing, byte[] signed) {
    Verifier key = pairing.messageKey;
    int messageBytes = signed.length - SigningKey.SIGNATURE_BYTES;
    if (pairing.claims == null) {
      return null;
    } else if (decodePrincipal(pairing.claims).isMember()) {
      // An invite that this node cannot verify may have signed, and must get its rejection.
      byte[] unverified =
          pairing.claims.isEmpty() && messageBytes > 0 && !isReadOnlyRequest(signed)
              ? Arrays.copyOf(signed, messageBytes)
              : signed;
      return isReadOnlyRequest(unverified) ? unverified : null;
    } else if (key == null || messageBytes < 0) {
      return null;
    }
    ByteString message = ByteString.copyFrom(signed, 0, messageBytes);
    ByteString signature = ByteString.copyFrom(signed, messageBytes, SigningKey.SIGNATURE_BYTES);
    return key.isAuthentic(Context.MESSAGE, pairing.remoteKey.concat(message), signature)
        ? message.toByteArray()
        : null;
  }

  /**
   * Returns the principal of verified {@code claims}; no rights if this release cannot read them.
   */
  static Principal decodePrincipal(ByteString claims) {
    try {
      return Credentials.decodeClaims(claims);
    } catch (IllegalArgumentException exception) {
      return Principal.ANONYMOUS;
    }
  }

  private static boolean isReadOnlyRequest(byte[] encoded) {
    try {
      Message message = Message.parseFrom(encoded);
      return message.hasRouteRequest() || message.hasStatusRequest();
    } catch (InvalidProtocolBufferException exception) {
      return false;
    }
  }

  private void verifyCredential(Pairing pairing, Credential credential)
      throws InvalidProtocolBufferException {
    ByteString point = Identity.applyInstanceId(pairing.remoteKey, pairing.remoteInstanceId);
    ByteString claims = credential.getClaims();
    ContactCache contacts = keyRing.getContacts(pairing.isAnyNode);
    if (contacts != null && contacts.hasVerifiedClaims(point, claims)) {
      keyRing.storePairing(pairing, claims);
      return;
    }
    counters.increment(TransportCounters.CREDENTIAL_CHECKS);
    Verifier signer = authority.verifyCredential(credential, point);
    if (contacts != null && signer != null) {
      contacts.setVerifiedClaims(point, claims);
    }
    keyRing.storePairing(pairing, signer == null ? ByteString.EMPTY : claims);
    pairing.messageKey = pairing.isAnyNode ? signer : null;
  }
}
