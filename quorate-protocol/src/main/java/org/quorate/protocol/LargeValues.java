package org.quorate.protocol;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.quorate.protocol.wire.Change;

/** How values travel that are too large to send to or from every owner. */
public final class LargeValues {
  /**
   * An owner omits a larger value from a snapshot's reply, and the reader asks one owner for it.
   */
  public static final int MAX_INLINE_BYTES = 1_024;

  /** A piece fits the transport's initial congestion window, so it takes no extra round trip. */
  public static final int MAX_PIECE_BYTES = 11 * 1_024;

  private LargeValues() {}

  /** Splits {@code value}, which is not empty, into at most 24 pieces of about equal size. */
  public static List<ByteString> splitValue(ByteString value) {
    int count = (value.size() + MAX_PIECE_BYTES - 1) / MAX_PIECE_BYTES;
    List<ByteString> pieces = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      pieces.add(value.substring(value.size() * index / count, value.size() * (index + 1) / count));
    }
    return pieces;
  }

  /** Returns the SHA-256 hash that names {@code value} in a lock request. */
  public static ByteString computeDigest(ByteString value) {
    return ByteString.copyFrom(Hashing.sha256().hashBytes(value.toByteArray()).asBytes());
  }

  /** Returns the bytes that {@code change} writes or appends; empty if there are none. */
  public static ByteString getValue(Change change) {
    return change.hasAppend() ? change.getAppend() : change.getReplace().getValue();
  }

  /** Returns {@code change}, which writes or appends, with {@code value} as its bytes. */
  public static Change replaceValue(Change change, ByteString value) {
    return change.hasAppend()
        ? change.toBuilder().setAppend(value).build()
        : change.toBuilder().setReplace(change.getReplace().toBuilder().setValue(value)).build();
  }
}
