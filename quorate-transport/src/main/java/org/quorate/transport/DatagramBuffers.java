package org.quorate.transport;

import java.nio.Buffer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What the transports of one thread share. Each finishes its datagram before another starts one.
 */
final class DatagramBuffers {
  final DatagramCipher cipher = new DatagramCipher();
  final byte[] datagram = new byte[DatagramTransport.MAX_DATAGRAM_BYTES];
  private final ByteBuffer payload = ByteBuffer.allocate(DatagramTransport.MAX_DATAGRAM_BYTES);
  private @Nullable DatagramWriter payloadWriter;

  /** Returns the payload, without frames that an exception has kept another writer from sending. */
  ByteBuffer getPayload(DatagramWriter writer) {
    if (!writer.equals(payloadWriter)) {
      payloadWriter = writer;
      ((Buffer) payload).clear();
    }
    return payload;
  }
}
