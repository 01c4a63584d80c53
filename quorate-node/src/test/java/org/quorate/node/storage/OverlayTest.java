package org.quorate.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class OverlayTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("key");
  private static final Entry INSERTION = new Entry(KEY, KEY, /* isInsertion= */ true);
  private static final Entry DELETION = new Entry(KEY, null);

  private final Overlay overlay = new Overlay();

  @Test
  void deletedInsertionLeavesNothing() {
    overlay.putEntry(INSERTION);
    overlay.putEntry(new Entry(KEY, ByteString.EMPTY));
    overlay.putEntry(DELETION);

    assertThat(overlay.sortEntries()).toIterable().isEmpty();
    assertThat(overlay.getHeapBytes()).isZero();
  }

  @Test
  void tombstoneOfOlderRowSurvivesAnInsertionAndItsDeletion() {
    overlay.putEntry(DELETION);
    overlay.putEntry(INSERTION);
    overlay.putEntry(DELETION);

    assertThat(overlay.sortEntries()).toIterable().containsExactly(DELETION);
  }
}
