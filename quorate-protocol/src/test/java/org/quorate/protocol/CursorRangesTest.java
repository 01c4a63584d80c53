package org.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.quorate.api.ChangeCursor;
import org.quorate.protocol.wire.CursorRange;
import org.quorate.protocol.wire.QuorumOrigin;

class CursorRangesTest {
  private static final String NETWORK = "0123456789abcdef/0";
  private static final long HALF = Shards.POSITION_LIMIT / 2;

  private final CursorRanges ranges = CursorRanges.openCursor(null, NETWORK, "slot/");

  @Test
  void pagesOfOneShardMergeWithLowestTimestamp() {
    ranges.advanceRange(0, 10, createOrigin(Shards.ROOT, 1), 5);
    assertThat(ranges.listDueRanges()).map(CursorRange::getStart).containsExactly(10L);

    ranges.advanceRange(10, Shards.POSITION_LIMIT, createOrigin(Shards.ROOT, 1), 9);

    assertThat(ranges.listDueRanges()).isEmpty();
    assertThat(ranges.getEnd(0)).isEqualTo(Shards.POSITION_LIMIT);
    assertThat(ranges.getRange(0).getTimestamp()).isEqualTo(5);
  }

  @Test
  void resetCoversEveryRangeOfItsShard() {
    ranges.advanceRange(0, HALF, createOrigin(0b10, 2), 5);
    ranges.advanceRange(HALF, Shards.POSITION_LIMIT, createOrigin(0b11, 2), 9);
    QuorumOrigin revived = createOrigin(Shards.ROOT, Epochs.computeRevivalEpoch(2));

    ranges.resetShard(revived);

    assertThat(ranges.getRange(HALF))
        .isEqualTo(CursorRange.newBuilder().setOrigin(revived).setIsDue(true).build());
  }

  @Test
  void rejectsEachTruncationAndChangedCharacter() {
    ranges.advanceRange(0, HALF, createOrigin(0b10, 2), 5);
    String text = ranges.encode();
    assertThat(CursorRanges.decode(text).encode()).isEqualTo(text);

    // The last character has unused bits.
    for (int index = 0; index < text.length() - 1; index++) {
      String head = text.substring(0, index);
      String changed = head + (text.charAt(index) == 'A' ? 'B' : 'A') + text.substring(index + 1);
      assertThatThrownBy(() -> new ChangeCursor(head)).hasMessageStartingWith("the cursor ");
      assertThatThrownBy(() -> new ChangeCursor(changed)).hasMessageStartingWith("the cursor ");
    }
  }

  @Test
  void rejectsRangeOutsideShardOfItsOrigin() {
    ranges.advanceRange(0, HALF, createOrigin(0b11, 2), 5);

    assertThatThrownBy(() -> new ChangeCursor(ranges.encode()))
        .hasMessageEndingWith("invalid range");
  }

  @Test
  void rejectsOtherGenerationAndWiderPrefix() {
    ChangeCursor cursor = new ChangeCursor(ranges.encode());

    assertThat(CursorRanges.openCursor(cursor, NETWORK, "slot/a").getPrefix()).isEqualTo("slot/a");
    assertThatThrownBy(() -> CursorRanges.openCursor(cursor, NETWORK, "s"))
        .hasMessageContaining("does not cover");
    assertThatThrownBy(() -> CursorRanges.openCursor(cursor, "0123456789abcdef/7", "slot/"))
        .hasMessageContaining("start again without a cursor");
  }

  private static QuorumOrigin createOrigin(long shard, long epoch) {
    return QuorumOrigin.newBuilder().setShard(shard).setEpoch(epoch).build();
  }
}
