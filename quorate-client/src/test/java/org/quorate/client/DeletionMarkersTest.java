package org.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;

class DeletionMarkersTest {
  @ParameterizedTest
  @ValueSource(strings = {"item/saw", "item/~/saw"})
  void markerIsAnotherRowAtPositionOfItsKey(String key) {
    KeyLayout layout = KeyLayout.PARTITIONED;

    String markerKey =
        new DeletionMarkers.Deletion(layout.hashKey(key), 2, "", "item/", /* isMatched= */ false)
            .computeMarkerKey();

    assertThat(layout.computePosition(Keys.encodeKey(markerKey)))
        .isEqualTo(layout.computePosition(Keys.encodeKey(key)));
    assertThat(ImportSelection.computeHash(markerKey))
        .isNotEqualTo(ImportSelection.computeHash(key));
  }
}
