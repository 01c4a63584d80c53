package org.quorate.testkit.simulation.network;

import org.quorate.protocol.wire.Message;

/**
 * The CPU time that a host with a slowdown of 1 spends on what it sends, receives or scans. The
 * costs of messages include the handlers and the store, and suit a saturated node; see
 * journal/feedback-loops.md.
 */
final class CpuCosts {
  static final double DATAGRAM_MICROS = 15;

  /** Reading, parsing and hashing one entry of the store. */
  static final double SCANNED_ENTRY_MICROS = 4;

  private static final double MESSAGE_MICROS = 8;
  private static final double MICROS_PER_BYTE = 0.1;

  /** Bytes beyond this many in one message are values, which are copied and not interpreted. */
  private static final int STRUCTURED_BYTES = 4_096;

  private static final double MICROS_PER_BULK_BYTE = 0.02;

  private CpuCosts() {}

  static double computeMessageMicros(Message message) {
    int byteCount = message.getSerializedSize();
    int structuredBytes = Math.min(byteCount, STRUCTURED_BYTES);
    return MESSAGE_MICROS
        + structuredBytes * MICROS_PER_BYTE
        + (byteCount - structuredBytes) * MICROS_PER_BULK_BYTE;
  }
}
