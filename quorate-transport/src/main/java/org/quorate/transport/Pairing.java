package org.quorate.transport;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** What an endpoint knows about one remote key, at whatever address. It outlives connections. */
final class Pairing {
  final ByteString remoteKey;
  final int remoteInstanceId;

  /** Whether the local side is addressed as {@link org.quorate.protocol.Peer#UNKNOWN_KEY}. */
  final boolean isAnyNode;

  final byte[] sendKey;
  final byte[] receiveKey;

  /** The remote side's verified claims; null before it has presented any, empty if they failed. */
  @Nullable ByteString claims;

  /** Verifies the remote side's messages to any node. Set only if {@link #isAnyNode}. */
  SigningKey.@Nullable Verifier messageKey;

  long lastHeardMillis = Long.MIN_VALUE / 2;

  /** When a client began its latest presentations to this key. */
  long presentationStartMillis = Long.MIN_VALUE;

  Pairing(
      ByteString remoteKey,
      int remoteInstanceId,
      boolean isAnyNode,
      byte[] sendKey,
      byte[] receiveKey) {
    this.remoteKey = remoteKey;
    this.remoteInstanceId = remoteInstanceId;
    this.isAnyNode = isAnyNode;
    this.sendKey = sendKey;
    this.receiveKey = receiveKey;
  }

  int getClaimsBytes() {
    return claims == null ? 0 : claims.size();
  }
}
