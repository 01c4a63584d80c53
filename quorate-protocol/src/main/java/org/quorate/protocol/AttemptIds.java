package org.quorate.protocol;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * An attempt's ID is a hash of its transaction ID and a nonce. Owners index their state by attempt
 * ID alone, so a member has to show the nonce: it finds none for an attempt of another transaction.
 */
public final class AttemptIds {
  private AttemptIds() {}

  /** Returns the ID, which is odd, of the attempt that drew {@code nonce}. */
  public static long computeAttemptId(ByteString transactionId, long nonce) {
    ByteBuffer input = ByteBuffer.allocate(transactionId.size() + Long.BYTES);
    transactionId.copyTo(input);
    return Hashing.sha256().hashBytes(input.putLong(nonce).array()).asLong() | 1;
  }
}
