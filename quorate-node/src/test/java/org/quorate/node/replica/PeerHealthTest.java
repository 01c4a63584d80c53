package org.quorate.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.wire.Heartbeat;

class PeerHealthTest {
  private final PeerHealth health = new PeerHealth(0);
  private int tick;

  @Test
  void toleratesLossOfEverySecondReply() {
    runProbes(100, index -> index % 2 == 0, 0);

    assertThat(health.isSuspected()).isFalse();
  }

  @Test
  void suspectsPeerThatAnswersOneProbeInFive() {
    runProbes(100, index -> index % 5 == 0, 0);

    assertThat(health.isSuspected()).isTrue();
  }

  @Test
  void suspectsPeerWhoseRepliesAreAllLate() {
    tick = 100;
    runProbes(20, index -> true, 20);

    assertThat(health.isSuspected()).isTrue();
  }

  @Test
  void clearsSuspicionOnlyAfterSeveralReplies() {
    runProbes(20, index -> false, 0);
    runProbes(4, index -> true, 0);
    assertThat(health.isSuspected()).isTrue();

    runProbes(8, index -> true, 0);
    assertThat(health.isSuspected()).isFalse();
  }

  private void runProbes(int tickCount, IntPredicate isAnswered, int delayTicks) {
    for (int index = 0; index < tickCount; index++) {
      health.requestProbe();
      if (health.pollProbe(++tick, /* isSelfOverloaded= */ false) && isAnswered.test(index)) {
        health.recordHeartbeat(
            Heartbeat.newBuilder().setIsReply(true).setProbeTick(tick - delayTicks).build(), tick);
      }
    }
  }
}
