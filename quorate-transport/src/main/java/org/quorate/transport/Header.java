package org.quorate.transport;

import com.google.common.primitives.Chars;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Release;
import org.quorate.protocol.SheddingRanks;

/**
 * The cleartext start of a datagram, which is authenticated as associated data.
 *
 * @param version the sender's wire version; every version keeps the layout of a long header up to
 *     its membership tag
 * @param flags a combination of the flag constants
 * @param sessionId random for each connection of the sender; the first 8 bytes of the nonce
 * @param sequence counts the datagrams of the session from a random start; the last 4 bytes of the
 *     nonce
 * @param senderKey the sender's public key; empty in a short header
 * @param instanceId see {@link Identity#createInstance}; 0 in a short header
 * @param token the membership tag of a long header, or the receiver's connection ID in a short one
 * @param rank the lowest shedding rank of the messages, by which an overloaded node drops the
 *     datagram before any key agreement or decryption
 */
record Header(
    int version,
    int flags,
    long sessionId,
    int sequence,
    ByteString senderKey,
    int instanceId,
    int token,
    int rank) {
  /** The header carries the sender's key, so the receiver needs no state. */
  static final int LONG = 1;

  /** The receiver is addressed as {@link Peer#UNKNOWN_KEY}. */
  static final int ANY_NODE = 2;

  /** The sender does not limit what it sends to the receiver's address. */
  static final int VALIDATED = 4;

  /** The source port is closed after this datagram. */
  static final int FRESH_PORT = 8;

  static final int NONCE_OFFSET = 1;
  static final int NONCE_BYTES = Long.BYTES + Integer.BYTES;
  static final int SHORT_BYTES = NONCE_OFFSET + NONCE_BYTES + Integer.BYTES + Character.BYTES;
  static final int LONG_BYTES = SHORT_BYTES + Peer.KEY_BYTES + Integer.BYTES;

  /** The part of a long header that its membership tag covers. */
  static final int TAGGED_BYTES = NONCE_OFFSET + NONCE_BYTES + Peer.KEY_BYTES;

  private static final int FLAG_BITS = 4;

  /** Returns null if {@code datagram} is too short or too long. */
  static @Nullable Header parse(byte[] datagram) {
    if (datagram.length == 0 || datagram.length > DatagramTransport.MAX_DATAGRAM_BYTES) {
      return null;
    }
    ByteBuffer input = ByteBuffer.wrap(datagram);
    int flags = input.get() & ((1 << FLAG_BITS) - 1);
    if (datagram.length < getLength(flags) + DatagramCipher.TAG_BYTES) {
      return null;
    }
    long sessionId = input.getLong();
    int sequence = input.getInt();
    ByteString senderKey =
        (flags & LONG) != 0 ? ByteString.copyFrom(input, Peer.KEY_BYTES) : ByteString.EMPTY;
    int token = input.getInt();
    return sequence < 0
        ? null
        : new Header(
            Byte.toUnsignedInt(datagram[0]) >> FLAG_BITS,
            flags,
            sessionId,
            sequence,
            senderKey,
            (flags & LONG) != 0 ? input.getInt() : 0,
            token,
            input.getChar());
  }

  /** Returns the rank alone. Anything but a datagram of this release is exempt. */
  static int parseRank(byte[] datagram) {
    int length = datagram.length == 0 ? SHORT_BYTES : getLength(datagram[0]);
    return datagram.length < length
            || Byte.toUnsignedInt(datagram[0]) >> FLAG_BITS != Release.WIRE_VERSION
        ? SheddingRanks.EXEMPT
        : Chars.fromBytes(datagram[length - 2], datagram[length - 1]);
  }

  static int getLength(int flags) {
    return (flags & LONG) != 0 ? LONG_BYTES : SHORT_BYTES;
  }

  boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  void writeTo(ByteBuffer output) {
    output.put((byte) (version << FLAG_BITS | flags)).putLong(sessionId).putInt(sequence);
    if (hasFlag(LONG)) {
      senderKey.copyTo(output);
      output.putInt(token).putInt(instanceId);
    } else {
      output.putInt(token);
    }
    output.putChar((char) rank);
  }
}
