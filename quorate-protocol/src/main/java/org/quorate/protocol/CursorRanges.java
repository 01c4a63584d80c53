package org.quorate.protocol;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ChangeCursor;
import org.quorate.protocol.wire.CursorRange;
import org.quorate.protocol.wire.CursorState;
import org.quorate.protocol.wire.QuorumOrigin;

/**
 * The mutable content of a cursor of the change feed.
 *
 * <p>Invariant: the ranges cover all positions, and each lies in the shard of its origin.
 */
public final class CursorRanges {
  private static final String FORMAT_PREFIX = "changes1.";
  private static final BaseEncoding ENCODING = BaseEncoding.base64Url().omitPadding();

  private final String network;
  private final NavigableMap<Long, CursorRange> rangesByStart = new TreeMap<>();
  private String prefix;

  private CursorRanges(String network, String prefix) {
    this.network = network;
    this.prefix = prefix;
  }

  /**
   * Returns the ranges of the page that follows {@code cursor}, of which at least one is due.
   *
   * @throws IllegalArgumentException if {@code cursor} is of another network, or a narrower prefix
   */
  public static CursorRanges openCursor(
      @Nullable ChangeCursor cursor, String network, String prefix) {
    if (cursor == null) {
      CursorRanges ranges = new CursorRanges(network, prefix);
      ranges.rangesByStart.put(0L, CursorRange.newBuilder().setIsDue(true).build());
      return ranges;
    }
    CursorRanges ranges = decode(cursor.text());
    checkArgument(
        ranges.network.equals(network),
        "the cursor is of network and generation %s, and this is %s; start again without a cursor",
        ranges.network,
        network);
    checkArgument(
        prefix.startsWith(ranges.prefix),
        "the cursor has only the prefix \"%s\", which does not cover the prefix \"%s\"",
        ranges.prefix,
        prefix);
    ranges.prefix = prefix;
    if (ranges.listDueRanges().isEmpty()) {
      ranges.startPoll();
    }
    return ranges;
  }

  /**
   * Parses a result of {@link #encode}.
   *
   * @throws IllegalArgumentException if {@code text} is none
   */
  public static CursorRanges decode(String text) {
    checkArgument(
        text.length() <= ChangeLimits.MAX_CURSOR_LENGTH,
        "the cursor has more than %s characters",
        ChangeLimits.MAX_CURSOR_LENGTH);
    checkArgument(
        text.startsWith(FORMAT_PREFIX), "the cursor does not start with \"%s\"", FORMAT_PREFIX);
    try {
      ByteString bytes =
          ByteString.copyFrom(ENCODING.decode(text.substring(FORMAT_PREFIX.length())));
      ByteString content = bytes.substring(Math.min(bytes.size(), Integer.BYTES));
      checkArgument(addChecksum(content).equals(bytes), "its checksum does not match");
      CursorState state = CursorState.parseFrom(content);
      CursorRanges ranges = new CursorRanges(state.getNetwork(), state.getPrefix());
      state.getRangesList().forEach(range -> ranges.rangesByStart.put(range.getStart(), range));
      checkArgument(
          ranges.rangesByStart.containsKey(0L)
              && Iterables.all(state.getRangesList(), ranges::isValidRange),
          "it has an invalid range");
      return ranges;
    } catch (InvalidProtocolBufferException | IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "the cursor is damaged: " + Throwables.getRootCause(exception).getMessage(), exception);
    }
  }

  /** Returns the text of a {@link ChangeCursor}. */
  public String encode() {
    CursorState state =
        CursorState.newBuilder()
            .setNetwork(network)
            .setPrefix(prefix)
            .addAllRanges(rangesByStart.values())
            .build();
    return FORMAT_PREFIX + ENCODING.encode(addChecksum(state.toByteString()).toByteArray());
  }

  public String getPrefix() {
    return prefix;
  }

  /** Returns the range that contains {@code position}. */
  public CursorRange getRange(long position) {
    return requireNonNull(rangesByStart.floorEntry(position)).getValue();
  }

  /** Returns the end of the range that contains {@code position}. */
  public long getEnd(long position) {
    Long next = rangesByStart.higherKey(position);
    return next == null ? Shards.POSITION_LIMIT : next;
  }

  /** Returns the ranges that the current poll has yet to read, in ascending order. */
  public List<CursorRange> listDueRanges() {
    return ImmutableList.copyOf(Iterables.filter(rangesByStart.values(), CursorRange::getIsDue));
  }

  /** Makes every range due. */
  public void startPoll() {
    rangesByStart.replaceAll((start, range) -> range.toBuilder().setIsDue(true).build());
  }

  /**
   * Records that a quorum of {@code origin} has reported every commit up to {@code timestamp} in
   * [{@code start}, {@code end}), which is part of one range. The pages of one shard merge into one
   * range with their lowest timestamp.
   */
  public void advanceRange(long start, long end, QuorumOrigin origin, long timestamp) {
    CursorRange.Builder range =
        CursorRange.newBuilder()
            .setStart(start)
            .setOrigin(origin)
            .setTimestamp(Math.max(getRange(start).getTimestamp(), timestamp));
    CursorRange previous = start == 0 ? null : getRange(start - 1);
    if (previous != null && !previous.getIsDue() && previous.getOrigin().equals(origin)) {
      range
          .setStart(previous.getStart())
          .setTimestamp(Math.min(previous.getTimestamp(), range.getTimestamp()));
    }
    putRange(range, end);
  }

  /** Leaves [{@code start}, {@code end}), which is part of one range, to the next poll. */
  public void skipRange(long start, long end) {
    putRange(getRange(start).toBuilder().setStart(start).setIsDue(false), end);
  }

  /** Makes the current poll read the whole shard of {@code origin} from its beginning. */
  public void resetShard(QuorumOrigin origin) {
    putRange(
        CursorRange.newBuilder()
            .setStart(Shards.getStart(origin.getShard()))
            .setOrigin(origin)
            .setIsDue(true),
        Shards.getEnd(origin.getShard()));
  }

  private void putRange(CursorRange.Builder range, long end) {
    long start = range.getStart();
    if (end < Shards.POSITION_LIMIT) {
      rangesByStart.put(end, getRange(end).toBuilder().setStart(end).build());
    }
    rangesByStart.subMap(start, end).clear();
    if (start == 0
        || !getRange(start - 1).toBuilder().setStart(start).build().equals(range.build())) {
      rangesByStart.put(start, range.build());
    }
  }

  private boolean isValidRange(CursorRange range) {
    long shard = range.hasOrigin() ? range.getOrigin().getShard() : Shards.ROOT;
    return range.getTimestamp() >= 0
        && Shards.isValid(shard)
        && Shards.getStart(shard) <= range.getStart()
        && range.getStart() < getEnd(range.getStart())
        && getEnd(range.getStart()) <= Shards.getEnd(shard);
  }

  private static ByteString addChecksum(ByteString content) {
    return ByteString.copyFrom(Hashing.crc32().hashBytes(content.toByteArray()).asBytes())
        .concat(content);
  }
}
