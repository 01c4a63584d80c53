package org.quorate.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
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

  /** Keys share prefixes of up to 12 bytes. Rounds alternately split and empty the leaves. */
  @Test
  void matchesSortedMapAndReusesSlots() {
    Random random = new Random(1);
    NavigableMap<ByteString, ByteString> model = StorageContract.createModel();
    for (int round = 0; round < 40; round++) {
      for (int step = 0; step < 2_000; step++) {
        ByteString key =
            ByteString.copyFrom(new byte[random.nextInt(13)])
                .concat(StorageContract.createBytes(random, random.nextInt(4)));
        ByteString deletedKey = round % 2 == 0 ? null : model.floorKey(key);
        if (deletedKey != null) {
          model.remove(deletedKey);
          overlay.putEntry(new Entry(deletedKey, null));
          assertThat(overlay.getEntry(deletedKey)).isNull();
        } else {
          ByteString value = StorageContract.createBytes(random, random.nextInt(1_200));
          overlay.putEntry(new Entry(key, value, /* isInsertion= */ model.put(key, value) == null));
        }
      }

      List<Entry> expected = new ArrayList<>();
      model.forEach((key, value) -> expected.add(new Entry(key, value, /* isInsertion= */ true)));
      assertThat(ImmutableList.copyOf(overlay.sortEntries())).isEqualTo(expected);
      expected.forEach(entry -> assertThat(overlay.getEntry(entry.key())).isEqualTo(entry));
    }
    assertThat(overlay.getHeapBytes()).isLessThan(3_000_000);
  }
}
