package org.quorate.node.owner;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.HeapLimits;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ValuePiece;

/** The pieces of the values that are being uploaded, and the replies that wait for them. */
final class PartialValues {
  private static final int MAX_BYTES = HeapLimits.scaleBytes(16 << 20);
  private static final int ENTRY_OVERHEAD_BYTES = 1_024;
  private static final int MAX_WAITERS_PER_VALUE = 4;

  private static final class PartialValue {
    private final Map<Integer, ByteString> piecesByIndex = new TreeMap<>();
    private final Map<Message, Runnable> waiters = new BoundedMap<>(MAX_WAITERS_PER_VALUE);
    private int byteCount = ENTRY_OVERHEAD_BYTES;
    private boolean isRecentlyUsed;
  }

  /** Least recently used first. */
  private final Map<ByteString, PartialValue> valuesByDigest = new LinkedHashMap<>(16, 0.75f, true);

  private int byteCount;

  /** Adds {@code piece}, and returns the value if it is now complete. */
  @Nullable ByteString addPiece(ByteString digest, ValuePiece piece) {
    checkArgument(
        piece.getIndex() >= 0
            && piece.getIndex() < piece.getCount()
            && piece.getCount() < Integer.SIZE
            && piece.getData().size() <= LargeValues.MAX_PIECE_BYTES,
        "invalid piece %s of %s with %s bytes",
        piece.getIndex(),
        piece.getCount(),
        piece.getData().size());
    PartialValue partial = useValue(digest);
    if (partial.piecesByIndex.putIfAbsent(piece.getIndex(), piece.getData()) == null) {
      partial.byteCount += piece.getData().size();
      byteCount += piece.getData().size();
    }
    if (partial.piecesByIndex.size() < piece.getCount()) {
      return null;
    }
    ByteString value = ByteString.copyFrom(partial.piecesByIndex.values());
    if (!LargeValues.computeDigest(value).equals(digest)) {
      removeValue(digest);
      throw new IllegalArgumentException("the pieces of a value do not match its digest");
    }
    return value;
  }

  /** Registers {@code waiter} for {@link #removeValue}, and returns the mask of the pieces. */
  int addWaiter(ByteString digest, Message query, Runnable waiter) {
    PartialValue partial = useValue(digest);
    partial.waiters.put(query, waiter);
    int pieceMask = 0;
    for (int index : partial.piecesByIndex.keySet()) {
      pieceMask |= 1 << index;
    }
    return pieceMask;
  }

  /** Drops the pieces of a value, and returns its waiters. */
  @CanIgnoreReturnValue
  Collection<Runnable> removeValue(ByteString digest) {
    PartialValue partial = valuesByDigest.remove(digest);
    if (partial == null) {
      return ImmutableList.of();
    }
    byteCount -= partial.byteCount;
    return partial.waiters.values();
  }

  /** Drops the values that were not used since the previous call. */
  void removeUnusedValues() {
    ImmutableList.copyOf(
            Maps.filterValues(valuesByDigest, partial -> !partial.isRecentlyUsed).keySet())
        .forEach(this::removeValue);
    valuesByDigest.values().forEach(partial -> partial.isRecentlyUsed = false);
  }

  boolean isEmpty() {
    return valuesByDigest.isEmpty();
  }

  private PartialValue useValue(ByteString digest) {
    while (byteCount > MAX_BYTES) {
      removeValue(valuesByDigest.keySet().iterator().next());
    }
    byteCount += valuesByDigest.containsKey(digest) ? 0 : ENTRY_OVERHEAD_BYTES;
    PartialValue partial = valuesByDigest.computeIfAbsent(digest, unused -> new PartialValue());
    partial.isRecentlyUsed = true;
    return partial;
  }
}
