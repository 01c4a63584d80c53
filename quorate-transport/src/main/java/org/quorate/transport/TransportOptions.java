package org.quorate.transport;

import static com.google.common.base.Preconditions.checkArgument;

import org.quorate.protocol.HeapLimits;
import org.quorate.protocol.Release;

/**
 * The resource limits of one endpoint. Memory is allocated on use.
 *
 * @param maxCachedKeys agreed keys that are kept, at about 400 bytes each, and as many replay
 *     windows of long headers, at up to 250 bytes each
 * @param maxTransferBytes bytes of multi-datagram messages being sent, and again being reassembled;
 *     one peer may use half
 * @param datagramsPerSecondPerSender the inbound rate limit of each sender
 * @param keyAgreementsPerSecond the rate limit of key agreements that inbound datagrams cause
 * @param bulkBytesPerSecond the outbound rate limit of multi-datagram messages. Off ({@link
 *     #UNLIMITED}) by default because congestion control already adapts to the link; set it to
 *     reserve bandwidth on a shared or metered uplink (journal/transport.md)
 * @param wireVersion the version that datagrams state; a test sets another to act as another
 *     release
 */
public record TransportOptions(
    int maxCachedKeys,
    long maxTransferBytes,
    long datagramsPerSecondPerSender,
    long keyAgreementsPerSecond,
    long bulkBytesPerSecond,
    int wireVersion) {
  /** A rate that is never reached. */
  public static final long UNLIMITED = 1L << 40;

  /** Limits that suit a node and a client. */
  public static final TransportOptions DEFAULT =
      new TransportOptions(
          16_384, HeapLimits.scaleBytes(12 << 20), 200_000, 4_000, UNLIMITED, Release.WIRE_VERSION);

  /** Rejects limits that are not positive. */
  public TransportOptions {
    checkPositive("maxCachedKeys", maxCachedKeys);
    checkPositive("maxTransferBytes", maxTransferBytes);
    checkPositive("datagramsPerSecondPerSender", datagramsPerSecondPerSender);
    checkPositive("keyAgreementsPerSecond", keyAgreementsPerSecond);
    checkPositive("bulkBytesPerSecond", bulkBytesPerSecond);
  }

  /** Returns a copy with another {@code maxCachedKeys}. */
  public TransportOptions withMaxCachedKeys(int keyCount) {
    return new TransportOptions(
        keyCount,
        maxTransferBytes,
        datagramsPerSecondPerSender,
        keyAgreementsPerSecond,
        bulkBytesPerSecond,
        wireVersion);
  }

  /** Returns a copy with another {@code maxTransferBytes}. */
  public TransportOptions withMaxTransferBytes(long bytes) {
    return new TransportOptions(
        maxCachedKeys,
        bytes,
        datagramsPerSecondPerSender,
        keyAgreementsPerSecond,
        bulkBytesPerSecond,
        wireVersion);
  }

  /** Returns a copy with another {@code bulkBytesPerSecond}. */
  public TransportOptions withBulkBytesPerSecond(long rate) {
    return new TransportOptions(
        maxCachedKeys,
        maxTransferBytes,
        datagramsPerSecondPerSender,
        keyAgreementsPerSecond,
        rate,
        wireVersion);
  }

  /** Returns a copy with another {@code wireVersion}, from 1 to 15. */
  public TransportOptions withWireVersion(int version) {
    return new TransportOptions(
        maxCachedKeys,
        maxTransferBytes,
        datagramsPerSecondPerSender,
        keyAgreementsPerSecond,
        bulkBytesPerSecond,
        version);
  }

  /**
   * Returns whether a message fits beside the bytes in transfer with its peer and with all peers. A
   * peer may hold only as much as stays free, so a few slow ones cannot block the others.
   */
  boolean admitsTransfer(int messageBytes, long peerBytes, long totalBytes) {
    long freeBytes = maxTransferBytes - totalBytes - messageBytes;
    return peerBytes <= freeBytes && peerBytes + messageBytes <= maxTransferBytes / 2;
  }

  private static void checkPositive(String name, long value) {
    checkArgument(value > 0, "%s must be positive, got %s", name, value);
  }
}
