package org.quorate.node.record;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

final class ContendedKeysTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("calendar/drill");

  private final ContendedKeys keys = new ContendedKeys();

  @Test
  void rareCollisionsAreChance() {
    for (long millis = 0; millis < 100_000; millis += 11_000) {
      keys.recordCollision(KEY, millis);
      assertThat(keys.isContended(KEY, millis)).isFalse();
    }
  }

  @Test
  void contentionEndsSoonAfterAnyNumberOfCollisions() {
    for (int index = 0; index < 1_000; index++) {
      keys.recordCollision(KEY, 0);
    }

    assertThat(keys.isContended(KEY, 19_000)).isTrue();
    assertThat(keys.isContended(KEY, 21_000)).isFalse();
  }
}
