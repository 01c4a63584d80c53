package org.quorate.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StripedCounterTest {
  private static final StripedCounter FEES = new StripedCounter("fees", 3);

  @Test
  void picksEveryStripe() {
    assertThat(Stream.generate(FEES::pickKey).limit(500).distinct())
        .containsExactlyInAnyOrder("fees/0", "fees/1", "fees/2");
  }

  @Test
  void sumsAbsentStripesAndThoseWhosePartialSumOverflows() {
    assertThat(FEES.computeSum(createSnapshot("-2", null, "7"))).isEqualTo(5);
    assertThat(FEES.computeSum(createSnapshot(Long.toString(Long.MAX_VALUE), "1", "-1")))
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void rejectsSumAbove64Bits() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FEES.computeSum(createSnapshot(Long.toString(Long.MAX_VALUE), "1", "0")))
        .withMessageContaining("9223372036854775808");
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0", "1, 1025", "510, 11"})
  void rejectsInvalidNameOrCount(int nameLength, int stripeCount) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new StripedCounter("n".repeat(nameLength), stripeCount));
  }

  private static Map<String, VersionedValue> createSnapshot(@Nullable String... values) {
    Map<String, VersionedValue> snapshot = new HashMap<>();
    for (int index = 0; index < values.length; index++) {
      String value = values[index];
      snapshot.put(
          "fees/" + index, new VersionedValue(1, value == null ? null : value.getBytes(UTF_8)));
    }
    return snapshot;
  }
}
