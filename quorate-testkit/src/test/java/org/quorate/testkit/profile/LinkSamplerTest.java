package org.quorate.testkit.profile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import java.util.LongSummaryStatistics;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkSamplerTest {
  private final Random random = new Random(1);

  @Test
  void pairDelayIsSymmetricAndUniform() {
    var conditions = new LinkSampler(Profiles.loadProfile("standard").network(), 1);
    var delays = new LongSummaryStatistics();
    for (int index = 0; index < 10_000; index++) {
      ByteString first = createKey();
      ByteString second = createKey();
      long delay = conditions.computePairDelayMillis(first, second);
      assertThat(conditions.computePairDelayMillis(second, first)).isEqualTo(delay);
      delays.accept(delay);
    }
    assertThat(delays.getMin()).isEqualTo(50);
    assertThat(delays.getMax()).isEqualTo(250);
    assertThat(delays.getAverage()).isCloseTo(150, within(2.0));
  }

  @ParameterizedTest
  @CsvSource({"standard, 0.02", "harsh, 0.9"})
  void losesTwoPercentIndependentlyOrInBursts(String name, double expectedRepeatFraction) {
    var conditions = new LinkSampler(Profiles.loadProfile(name).network(), 1);
    ByteString sender = createKey();
    ByteString receiver = createKey();
    int datagramCount = 500_000;
    double lostCount = 0;
    double repeatCount = 0;
    boolean previousLost = false;
    for (long index = 0; index < datagramCount; index++) {
      long delay = conditions.sampleDelayMillis(sender, receiver, index * 20, random);
      boolean lost = delay == LinkSampler.LOST;
      lostCount += lost ? 1 : 0;
      repeatCount += lost && previousLost ? 1 : 0;
      previousLost = lost;
    }
    assertThat(lostCount / datagramCount).isCloseTo(0.02, within(0.002));
    assertThat(repeatCount / lostCount).isCloseTo(expectedRepeatFraction, within(0.02));
  }

  private ByteString createKey() {
    byte[] key = new byte[32];
    random.nextBytes(key);
    return ByteString.copyFrom(key);
  }
}
