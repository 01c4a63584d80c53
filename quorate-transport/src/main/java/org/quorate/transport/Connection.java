package org.quorate.transport;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Timer;

/**
 * The state for one remote key at one address. Either side may discard it at any time: a long
 * header creates it again without a round trip.
 */
final class Connection {
  static final int AMPLIFICATION_FACTOR = 3;

  /** After this much silence, a message to an unvalidated address is no longer a reply. */
  static final long REPLY_WINDOW_MILLIS = 10_000;

  /** After this much silence the remote side may have restarted, so headers are long again. */
  private static final long SHORT_HEADER_MILLIS = 2_000;

  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final int MAX_REMOTE_SESSIONS = 4;

  final Peer remote;
  final Pairing pairing;

  /** Random; the low half is the connection ID, which only a receiver at the address learns. */
  final long sessionId;

  final TokenBucket inboundLimit;

  /** Frames that wait for the next flush or for address validation. */
  final ArrayDeque<Frame> queuedFrames = new ArrayDeque<>(2);

  /** Messages that are not delivered until the address is validated and the credential known. */
  final List<byte[]> heldMessages = new ArrayList<>();

  int queuedBytes;

  /** The lowest shedding rank of the queued frames but a presentation, or null without any. */
  @Nullable Integer queuedRank;

  int nextSequence;

  /** The size of the replies to {@link #queuedFrames}, with their headers. */
  long expectedReplyBytes;

  boolean flushPending;
  boolean hasDeferredAck;
  long lastUsedMillis;

  /** The ID of the latest padded route request from {@link #remote}, or 0. */
  long probeRequestId;

  Timer challengeTimer = Timer.NONE;
  @Nullable BulkSender bulkSender;

  private @Nullable Map<Long, ReplayWindow> shortHeaderWindows;
  private boolean validated;
  private long sendAllowanceBytes;
  private long lastReceivedMillis = NEVER;
  private long remoteIdMillis = NEVER;
  private long validatedByRemoteMillis = NEVER;
  private int remoteId;
  private Peer sender;
  private @Nullable ByteString senderClaims;

  /** True unless an inbound datagram, whose source may be forged, created the connection. */
  private final boolean initiatedLocally;

  Connection(
      Peer remote,
      Pairing pairing,
      long sessionId,
      boolean initiatedLocally,
      TokenBucket inboundLimit) {
    this.remote = remote;
    this.pairing = pairing;
    sender = remote;
    this.sessionId = sessionId;
    this.initiatedLocally = initiatedLocally;
    this.inboundLimit = inboundLimit;
  }

  /** Returns the remote side with the principal of {@code claims}. */
  Peer getSender(ByteString claims) {
    if (!claims.equals(senderClaims)) {
      senderClaims = claims;
      sender = remote.withPrincipal(CredentialExchange.decodePrincipal(claims));
    }
    return sender;
  }

  int getLocalId() {
    return (int) sessionId;
  }

  int getRemoteId() {
    return remoteId;
  }

  /** Returns the replay windows of short headers, which are useless once the connection is gone. */
  Map<Long, ReplayWindow> getShortHeaderWindows() {
    if (shortHeaderWindows == null) {
      shortHeaderWindows = new BoundedMap<>(MAX_REMOTE_SESSIONS);
    }
    return shortHeaderWindows;
  }

  /** Records an authentic datagram from the connection's address. */
  void recordReceived(Header header, int datagramBytes, long nowMillis) {
    lastReceivedMillis = nowMillis;
    sendAllowanceBytes += (long) AMPLIFICATION_FACTOR * datagramBytes;
    validated |= !header.hasFlag(Header.LONG) && header.token() == getLocalId();
    if (!header.hasFlag(Header.ANY_NODE | Header.FRESH_PORT)) {
      remoteId = (int) header.sessionId();
      remoteIdMillis = nowMillis;
      pairing.lastHeardMillis = nowMillis;
      validatedByRemoteMillis = header.hasFlag(Header.VALIDATED) ? nowMillis : NEVER;
    }
  }

  void recordSent(int datagramBytes) {
    sendAllowanceBytes = Math.max(0, sendAllowanceBytes - datagramBytes);
  }

  boolean isValidated() {
    return validated;
  }

  /** Returns whether the remote side is known to receive at the address, or was chosen locally. */
  boolean isAddressTrusted() {
    return validated || initiatedLocally;
  }

  boolean wasHeardRecently(long nowMillis) {
    return nowMillis < getReplyWindowEndMillis();
  }

  boolean passesOnlySmallDatagrams(long nowMillis) {
    return bulkSender != null
        && bulkSender.losesFullChunks(nowMillis)
        && wasHeardRecently(nowMillis);
  }

  long getReplyWindowEndMillis() {
    return lastReceivedMillis + REPLY_WINDOW_MILLIS;
  }

  /** Returns how many more bytes the amplification limit allows. */
  long getSendAllowanceBytes(long nowMillis) {
    // Replies that wait for a challenge stay limited until its timer has discarded them.
    boolean isReply = wasHeardRecently(nowMillis) || challengeTimer != Timer.NONE;
    return isReply && !isAddressTrusted() ? sendAllowanceBytes : Integer.MAX_VALUE;
  }

  /** Returns whether the remote side may still limit its replies to the local address. */
  boolean needsPadding(long nowMillis) {
    return nowMillis - validatedByRemoteMillis >= REPLY_WINDOW_MILLIS;
  }

  int getHeaderFlags(long nowMillis) {
    return (nowMillis - remoteIdMillis < SHORT_HEADER_MILLIS ? 0 : Header.LONG)
        | (isAddressTrusted() ? Header.VALIDATED : 0);
  }

  /** Forgets what the remote side knows of the local address, after that address changed. */
  void resetLocalAddress() {
    remoteIdMillis = NEVER;
    validatedByRemoteMillis = NEVER;
  }
}
