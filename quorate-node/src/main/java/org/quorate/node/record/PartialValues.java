package org.quorate.node.record;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.HeapLimits;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ValuePiece;

/**
 * The pieces of the values that are being uploaded, and the replies that wait for them. Each key
 * has its own, so a member's forged pieces affect only keys that it may write.
 */
final class PartialValues {
  private static final int MAX_BYTES = HeapLimits.scaleBytes(16 << 20);
  private static final int ENTRY_OVERHEAD_BYTES = 1_024;
  private static final int MAX_WAITERS_PER_VALUE = 4;

  private record UploadId(ByteString key, ByteString digest) {}

  private static final class PartialValue {
    private final Map<Integer, ByteString> piecesByIndex = new TreeMap<>();
    private final Map<Message, Runnable> waiters = new BoundedMap<>(MAX_WAITERS_PER_VALUE);
    private int byteCount = ENTRY_OVERHEAD_BYTES;
    private boolean isRecentlyUsed;
  }

  /** Least recently used first. */
  private final Map<UploadId, PartialValue> valuesById = new LinkedHashMap<>(16, 0.75f, true);

  private int byteCount;

  /** Adds {@code piece}, and returns the value if it is now complete. */
  @Nullable ByteString addPiece(ByteString key, ByteString digest, ValuePiece piece) {
    checkArgument(
        piece.getIndex() >= 0
            && piece.getIndex() < piece.getCount()
            && piece.getCount() < Integer.SIZE
            && piece.getData().size() <= LargeValues.MAX_PIECE_BYTES,
        "invalid piece %s of %s with %s bytes",
        piece.getIndex(),
        piece.getCount(),
        piece.getData().size());
    UploadId id = new UploadId(key, digest);
    PartialValue partial = useValue(id);
    if (partial.piecesByIndex.putIfAbsent(piece.getIndex(), piece.getData()) == null) {
      partial.byteCount += piece.getData().size();
      byteCount += piece.getData().size();
    }
    if (partial.piecesByIndex.size() < piece.getCount()) {
      return null;
    }
    ByteString value = ByteString.copyFrom(partial.piecesByIndex.values());
    if (!LargeValues.computeDigest(value).equals(digest)) {
      removeUpload(id);
      throw new IllegalArgumentException("the pieces of a value do not match its digest");
    }
    return value;
  }

  /** Registers {@code waiter} for {@link #removeValue}, and returns the mask of the pieces. */
  int addWaiter(ByteString key, ByteString digest, Message query, Runnable waiter) {
    PartialValue partial = useValue(new UploadId(key, digest));
    partial.waiters.put(query, waiter);
    int pieceMask = 0;
    for (int index : partial.piecesByIndex.keySet()) {
      pieceMask |= 1 << index;
    }
    return pieceMask;
  }

  /** Drops the pieces of a value under every key, and returns its waiters. */
  Collection<Runnable> removeValue(ByteString digest) {
    List<Runnable> waiters = new ArrayList<>();
    for (UploadId id :
        ImmutableList.copyOf(
            Iterables.filter(valuesById.keySet(), other -> other.digest().equals(digest)))) {
      waiters.addAll(requireNonNull(valuesById.get(id)).waiters.values());
      removeUpload(id);
    }
    return waiters;
  }

  /** Drops the values that were not used since the previous call. */
  void removeUnusedValues() {
    ImmutableList.copyOf(Maps.filterValues(valuesById, partial -> !partial.isRecentlyUsed).keySet())
        .forEach(this::removeUpload);
    valuesById.values().forEach(partial -> partial.isRecentlyUsed = false);
  }

  boolean isEmpty() {
    return valuesById.isEmpty();
  }

  private void removeUpload(UploadId id) {
    byteCount -= requireNonNull(valuesById.remove(id)).byteCount + id.key().size();
  }

  private PartialValue useValue(UploadId id) {
    while (byteCount > MAX_BYTES) {
      removeUpload(valuesById.keySet().iterator().next());
    }
    byteCount += valuesById.containsKey(id) ? 0 : ENTRY_OVERHEAD_BYTES + id.key().size();
    PartialValue partial = valuesById.computeIfAbsent(id, unused -> new PartialValue());
    partial.isRecentlyUsed = true;
    return partial;
  }
}
