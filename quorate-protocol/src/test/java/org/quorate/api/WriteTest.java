package org.quorate.api;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteTest {
  @ParameterizedTest
  @ValueSource(longs = {-1, Limits.MAX_IMPORTED_VERSION + 1, Long.MAX_VALUE})
  void rejectsMinVersionOutsideLimit(long minVersion) {
    String message = "minVersion " + minVersion + " is outside [0, 4611686018427387904]";
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Write.Delete(minVersion))
        .withMessage(message);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Write.Put(new byte[0], minVersion))
        .withMessage(message);
  }
}
