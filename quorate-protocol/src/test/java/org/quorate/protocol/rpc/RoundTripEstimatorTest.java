package org.quorate.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundTripEstimatorTest {
  private final RoundTripEstimator estimator = new RoundTripEstimator();

  @Test
  void ignoresLateRepliesThatSpanOneOutage() {
    assertThat(estimator.admitLateSample(/* startMillis= */ 0, /* nowMillis= */ 9_000)).isFalse();
    assertThat(estimator.admitLateSample(/* startMillis= */ 7_000, /* nowMillis= */ 9_100))
        .isFalse();
  }

  @Test
  void admitsLateReplyOfCallThatFollowsLateReply() {
    estimator.admitLateSample(/* startMillis= */ 0, /* nowMillis= */ 1_700);

    assertThat(estimator.admitLateSample(/* startMillis= */ 1_700, /* nowMillis= */ 3_400))
        .isTrue();
  }

  @Test
  void ignoresLateReplyAfterTimelyOne() {
    estimator.admitLateSample(/* startMillis= */ 0, /* nowMillis= */ 9_000);
    estimator.addSample(/* roundTripMillis= */ 50);

    assertThat(estimator.admitLateSample(/* startMillis= */ 10_000, /* nowMillis= */ 19_000))
        .isFalse();
  }
}
