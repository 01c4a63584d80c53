package org.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.quorate.protocol.wire.Voter;

class QuorumTallyTest {
  private final QuorumTally<Boolean> tally = new QuorumTally<>(reply -> reply);

  @Test
  void countsEachOwnerOnce() {
    addReply(1, 0, true);
    assertThat(addReply(1, 0, true)).isFalse();
    addReply(1, 1, false);
    assertThat(tally.hasQuorum()).isFalse();

    addReply(1, 1, true);
    assertThat(tally.hasQuorum()).isTrue();
  }

  @Test
  void keepsPositiveReplyWhenNegativeOneArrivesLate() {
    addReply(1, 0, true);
    addReply(1, 0, false);

    assertThat(tally.getReply(1, 0)).isTrue();
  }

  @Test
  void formsNoQuorumAcrossEpochs() {
    addReply(1, 0, true);
    addReply(2, 1, true);
    addReply(1, 2, true);

    assertThat(tally.hasQuorum()).isFalse();
    assertThat(tally.getEpoch()).isEqualTo(2);
  }

  @Test
  void formsNoQuorumAcrossBranchesOfOneEpoch() {
    addReply(1, 0, true);
    tally.addReply(
        Voter.newBuilder().setEpoch(1).setBranch(7).setIndex(1).setCount(3).build(), true);

    assertThat(tally.hasQuorum()).isFalse();
  }

  @Test
  void discardsRepliesOfEarlierTerm() {
    Voter.Builder later = Voter.newBuilder().setEpoch(1).setTerm(7).setCount(3);
    addReply(1, 0, true);
    tally.addReply(later.setIndex(1).build(), true);
    addReply(1, 2, true);
    assertThat(tally.hasQuorum()).isFalse();

    tally.addReply(later.setIndex(0).build(), true);
    assertThat(tally.hasQuorum()).isTrue();
  }

  @Test
  void keepsQuorumWhenLaterEpochReplies() {
    addReply(1, 0, true);
    addReply(1, 1, true);
    addReply(2, 2, false);

    assertThat(tally.hasQuorum()).isTrue();
    assertThat(tally.getEpoch()).isEqualTo(1);
  }

  @Test
  void rejectsIndexOutsideConfiguration() {
    assertThatIllegalArgumentException().isThrownBy(() -> addReply(1, 3, true));
  }

  private boolean addReply(long epoch, int index, boolean isPositive) {
    return tally.addReply(
        Voter.newBuilder().setEpoch(epoch).setIndex(index).setCount(3).build(), isPositive);
  }
}
