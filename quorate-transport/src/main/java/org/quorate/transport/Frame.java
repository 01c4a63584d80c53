package org.quorate.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.runtime.Network;

/** A unit of a datagram's payload: 4 bits of type, 12 bits of length and a body. */
sealed interface Frame {
  int PREFIX_BYTES = Short.BYTES;
  int LENGTH_BITS = 12;

  /** The payload that fits behind either header. */
  int MAX_PAYLOAD_BYTES =
      DatagramTransport.MAX_DATAGRAM_BYTES - Header.LONG_BYTES - DatagramCipher.TAG_BYTES;

  int getType();

  int getBodyBytes();

  void writeBody(ByteBuffer output);

  default int getEncodedBytes() {
    return PREFIX_BYTES + getBodyBytes();
  }

  default void writeTo(ByteBuffer output) {
    output.putShort((short) (getType() << LENGTH_BITS | getBodyBytes()));
    writeBody(output);
  }

  /** Returns the frames before the padding, or null if any is malformed. */
  static @Nullable List<Frame> parseAll(ByteBuffer input) {
    List<Frame> frames = new ArrayList<>();
    try {
      while (input.hasRemaining() && input.get(input.position()) != 0) {
        int prefix = input.getChar();
        frames.add(parseBody(prefix >> LENGTH_BITS, prefix & ((1 << LENGTH_BITS) - 1), input));
      }
      return frames;
    } catch (BufferUnderflowException | IllegalArgumentException exception) {
      return null;
    }
  }

  private static Frame parseBody(int type, int length, ByteBuffer input) {
    return switch (type) {
      case Whole.TYPE -> new Whole(readBytes(input, length));
      case Chunk.TYPE -> Chunk.parse(input, length);
      case Ack.TYPE -> Ack.parse(input, length);
      case Ping.TYPE -> new Ping(readBytes(input, length).length == 0);
      case Presentation.TYPE ->
          new Presentation(input.get() != 0, ByteString.copyFrom(readBytes(input, length - 1)));
      default -> throw new IllegalArgumentException("unknown frame type " + type);
    };
  }

  private static byte[] readBytes(ByteBuffer input, int length) {
    checkArgument(length >= 0 && length <= input.remaining(), "invalid length %s", length);
    byte[] bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }

  /** An encoded message that fits in one datagram. */
  @SuppressWarnings("ArrayRecordComponent") // Frames are never compared; a copy would be wasted.
  record Whole(byte[] message) implements Frame {
    static final int TYPE = 1;
    static final int MAX_MESSAGE_BYTES = MAX_PAYLOAD_BYTES - PREFIX_BYTES;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public int getBodyBytes() {
      return message.length;
    }

    @Override
    public void writeBody(ByteBuffer output) {
      output.put(message);
    }
  }

  /**
   * A part of a larger message.
   *
   * @param timestamp the low 16 bits of the sender's monotonic clock
   */
  @SuppressWarnings("ArrayRecordComponent") // As for Whole.
  record Chunk(int transferId, int messageBytes, int index, int timestamp, byte[] data)
      implements Frame {
    static final int TYPE = 2;
    static final int FIELD_BYTES = 12;
    static final int DATA_BYTES = MAX_PAYLOAD_BYTES - PREFIX_BYTES - FIELD_BYTES;

    static int countChunks(int messageBytes) {
      return IntMath.divide(messageBytes, DATA_BYTES, RoundingMode.CEILING);
    }

    static int getDataBytes(int messageBytes, int index) {
      return Math.min(DATA_BYTES, messageBytes - index * DATA_BYTES);
    }

    private static Chunk parse(ByteBuffer input, int length) {
      int transferId = input.getInt();
      int messageBytes = input.getInt();
      int index = input.getChar();
      int timestamp = input.getChar();
      byte[] data = readBytes(input, length - FIELD_BYTES);
      checkArgument(
          messageBytes > Whole.MAX_MESSAGE_BYTES
              && messageBytes <= Network.MAX_MESSAGE_BYTES
              && index < countChunks(messageBytes)
              && data.length == getDataBytes(messageBytes, index),
          "invalid chunk %s of a message of %s bytes",
          index,
          messageBytes);
      return new Chunk(transferId, messageBytes, index, timestamp, data);
    }

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public int getBodyBytes() {
      return FIELD_BYTES + data.length;
    }

    @Override
    public void writeBody(ByteBuffer output) {
      output.putInt(transferId).putInt(messageBytes);
      output.putChar((char) index).putChar((char) timestamp).put(data);
    }
  }

  /**
   * The chunks of a transfer that have arrived.
   *
   * @param timestamp the latest chunk's timestamp plus the time since it arrived
   * @param firstMissing the lowest missing index, or {@link #FINISHED}
   * @param received bit {@code i} is set if chunk {@code firstMissing + i} has arrived
   */
  record Ack(int transferId, int timestamp, int firstMissing, BitSet received) implements Frame {
    static final int TYPE = 3;
    static final int FIELD_BYTES = 8;

    /** The message was delivered, or refused for lack of memory. */
    static final int FINISHED = 0xffff;

    private static Ack parse(ByteBuffer input, int length) {
      return new Ack(
          input.getInt(),
          input.getChar(),
          input.getChar(),
          BitSet.valueOf(readBytes(input, length - FIELD_BYTES)));
    }

    boolean containsChunk(int index) {
      return index < firstMissing || received.get(index - firstMissing);
    }

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public int getBodyBytes() {
      return FIELD_BYTES + (received.length() + Byte.SIZE - 1) / Byte.SIZE;
    }

    @Override
    public void writeBody(ByteBuffer output) {
      output.putInt(transferId).putChar((char) timestamp).putChar((char) firstMissing);
      output.put(received.toByteArray());
    }
  }

  /** The sender's encoded credential, which counts only as the first frame of a datagram. */
  record Presentation(boolean isRequest, ByteString credential) implements Frame {
    static final int TYPE = 5;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public int getBodyBytes() {
      return 1 + credential.size();
    }

    @Override
    public void writeBody(ByteBuffer output) {
      credential.copyTo(output.put((byte) (isRequest ? 1 : 0)));
    }
  }

  /** A challenge, or its response, whose short header validates the responder's address. */
  record Ping(boolean isChallenge) implements Frame {
    static final int TYPE = 4;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public int getBodyBytes() {
      return isChallenge ? 0 : 1;
    }

    @Override
    public void writeBody(ByteBuffer output) {
      output.put(new byte[getBodyBytes()]);
    }
  }
}
