package org.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class BallotsTest {
  @Test
  void drawnBallotsRiseAboveTheReservedOnes() {
    Random random = new Random(1);
    long ballot = Ballots.FIRST_PROPOSAL;
    for (int round = 0; round < 1_000; round++) {
      long nextBallot = Ballots.createBallotAbove(ballot, random);

      assertThat(nextBallot).isGreaterThan(ballot).isGreaterThan(Ballots.FIRST_RECOVERY);
      assertThat(Ballots.createBallotAbove(ballot, random)).isNotEqualTo(nextBallot);
      ballot = nextBallot;
    }
  }
}
