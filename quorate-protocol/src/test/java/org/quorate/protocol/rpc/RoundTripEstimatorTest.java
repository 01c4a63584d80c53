package org.quorate.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundTripEstimatorTest {
  @ParameterizedTest
  @CsvSource({"1, 2, 100", "1, 100, 400", "1, 200, 600", "1, 1000, 1750", "1000, 200, 200"})
  void slowRoundTripAllowsForBiasOfFirstSamples(
      int sampleCount, long sampleMillis, long expectedMillis) {
    RoundTripEstimator estimator = new RoundTripEstimator();

    for (int index = 0; index < sampleCount; index++) {
      estimator.addSample(sampleMillis);
    }

    assertThat(estimator.getSlowMillis()).isEqualTo(expectedMillis);
  }
}
