package org.quorate.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteTest {
  @ParameterizedTest
  @ValueSource(longs = {-1, Limits.MAX_IMPORTED_VERSION + 1, Long.MAX_VALUE})
  void rejectsMinVersionOutsideLimit(long minVersion) {
    String message = "minVersion " + minVersion + " is outside [0, 6917529027641081857]";
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Write.Delete(minVersion))
        .withMessage(message);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Write.Put(new byte[0], minVersion))
        .withMessage(message);
  }

  @Test
  void copiesArraysAndComparesTheirContent() {
    byte[] bytes = {1};
    Write.Put put = new Write.Put(bytes, 0);
    Write.Append append = new Write.Append(bytes);
    VersionedValue record = new VersionedValue(1, bytes);

    bytes[0] = 2;
    put.value()[0] = 3;
    append.suffix()[0] = 3;
    record.getBytes()[0] = 3;

    assertThat(put).isEqualTo(new Write.Put(new byte[] {1}, 0));
    assertThat(append).isEqualTo(new Write.Append(new byte[] {1}));
    assertThat(record).isEqualTo(new VersionedValue(1, new byte[] {1}));
  }
}
