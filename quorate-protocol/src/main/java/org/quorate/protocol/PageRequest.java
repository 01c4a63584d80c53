package org.quorate.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.protocol.wire.ListRequest;

/**
 * The valid arguments of one page of a partition.
 *
 * @param cursor the page's lowest hashed key in hex digits, or null for the first page
 */
public record PageRequest(String partition, int limit, @Nullable String cursor) {
  /** A page ends once its keys and values have this size. */
  public static final int MAX_PAGE_BYTES = 192 * 1024;

  /** Scanning this many records costs an owner about as much as one key of a transaction. */
  private static final int RECORDS_PER_KEY = 64;

  /** Throws {@link IllegalArgumentException} for an invalid argument. */
  public PageRequest {
    ByteString encoded = Keys.encodeKey(partition);
    checkArgument(
        encoded.size() <= Limits.MAX_KEY_BYTES,
        "partition has %s bytes; the limit is %s",
        encoded.size(),
        Limits.MAX_KEY_BYTES);
    checkArgument(
        encoded.equals(Partitions.findPartition(encoded)),
        "partition must end at its first %s, as in item/elm/~/, got \"%s\"",
        Partitions.SEPARATOR,
        partition);
    Limits.checkKey(partition);
    checkArgument(
        limit >= 1 && limit <= Limits.MAX_PAGE_RECORD_COUNT,
        "limit must be from 1 to %s, got %s",
        Limits.MAX_PAGE_RECORD_COUNT,
        limit);
    checkArgument(
        cursor == null || isInPartition(decodeCursor(cursor), encoded),
        "cursor is not from a page of partition \"%s\"",
        partition);
  }

  /** Returns the arguments in {@code request}, and validates them like the constructor. */
  public static PageRequest decode(ListRequest request) {
    checkArgument(request.getPartition().isValidUtf8(), "partition is not UTF-8");
    checkArgument(Keys.isHashedKey(request.getStart()), "start is not a hashed key");
    return new PageRequest(
        request.getPartition().toStringUtf8(),
        request.getLimit(),
        formatCursor(request.getStart()));
  }

  /** Returns as how many keys admission counts a page with {@code limit}, which may be invalid. */
  public static int computeWeight(int limit) {
    return 1 + Ints.constrainToRange(limit, 0, Limits.MAX_PAGE_RECORD_COUNT) / RECORDS_PER_KEY;
  }

  /** Returns the cursor of the page that starts at {@code hashedKey}. */
  public static String formatCursor(ByteString hashedKey) {
    return Keys.decodeKey(hashedKey).substring(Keys.HASHED_KEY_PREFIX.length());
  }

  /** Returns the lowest hashed key of the page. */
  public ByteString getStart() {
    return cursor == null
        ? Keys.createHashedKey(Partitions.computeStart(Keys.encodeKey(partition)), ByteString.EMPTY)
        : decodeCursor(cursor);
  }

  /** Returns a request with these arguments. */
  public ListRequest.Builder encode() {
    return ListRequest.newBuilder()
        .setPartition(Keys.encodeKey(partition))
        .setStart(getStart())
        .setLimit(limit);
  }

  private static ByteString decodeCursor(String cursor) {
    return Keys.encodeKey(Keys.HASHED_KEY_PREFIX + cursor);
  }

  private static boolean isInPartition(ByteString start, ByteString partition) {
    return Keys.isHashedKey(start)
        && Partitions.getRangeStart(Keys.computePosition(start))
            == Partitions.computeStart(partition);
  }
}
