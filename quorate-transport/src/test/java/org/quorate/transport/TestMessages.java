package org.quorate.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Random;
import org.quorate.api.Invite;
import org.quorate.protocol.wire.InviteData;
import org.quorate.protocol.wire.Message;

/** Messages of a chosen size, and a full invite. */
final class TestMessages {
  static final ByteString SECRET = ByteString.copyFromUtf8("0123456789abcdef0123456789abcdef");

  static final Invite INVITE =
      Invite.fromData(
          InviteData.newBuilder()
              .setFormatVersion(2)
              .setSecret(SECRET)
              .setGenesis(Invite.DEFAULT_GENESIS)
              .build());

  /** Not in the schema; protobuf keeps unknown fields, so the tests depend on no message type. */
  private static final int FILLER_FIELD = 2_000;

  private static final int FIXED_BYTES = 11;

  private TestMessages() {}

  /** Returns a message of {@code encodedBytes} whose content depends on nonzero {@code id}. */
  static Message createMessage(long id, int encodedBytes) {
    int fieldBytes = encodedBytes - FIXED_BYTES;
    byte[] filler = new byte[fieldBytes - CodedOutputStream.computeUInt32SizeNoTag(fieldBytes - 1)];
    new Random(id).nextBytes(filler);
    byte[] encoded = new byte[CodedOutputStream.computeByteArraySize(FILLER_FIELD, filler)];
    try {
      CodedOutputStream.newInstance(encoded).writeByteArray(FILLER_FIELD, filler);
      return Message.parseFrom(encoded).toBuilder().setRequestId(id).build();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
