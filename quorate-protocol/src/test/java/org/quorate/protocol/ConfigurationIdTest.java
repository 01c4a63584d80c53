package org.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.protocol.wire.Message;

class ConfigurationIdTest {
  private static final ConfigurationId ID =
      new ConfigurationId(Shards.ROOT, /* epoch= */ 5, /* branch= */ 7, /* term= */ 2);

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # epoch, branch, term, sharesQuorum, discardsVotes, hasSameOwners
          5, 7, 2, true,  false, true
          5, 7, 1, false, false, true
          5, 7, 3, false, true,  true
          4, 7, 3, false, false, false
          6, 7, 1, false, true,  false
          5, 8, 2, false, true,  false
          4, 8, 1, false, true,  false
          """)
  void comparesVoteWithEarlierVotes(
      long epoch,
      int branch,
      long term,
      boolean sharesQuorum,
      boolean discardsVotes,
      boolean hasSameOwners) {
    ConfigurationId vote = new ConfigurationId(Shards.ROOT, epoch, branch, term);

    assertThat(vote.sharesQuorumWith(ID)).isEqualTo(sharesQuorum);
    assertThat(vote.discardsVotesOf(ID)).isEqualTo(discardsVotes);
    assertThat(vote.hasSameOwners(ID)).isEqualTo(hasSameOwners);
  }

  @Test
  void requestAddressesOnlyItsBranchesUnlessItNamesNone() {
    ConfigurationId fork = new ConfigurationId(ID.shard(), ID.epoch(), /* branch= */ 8, ID.term());
    Message request = ID.addressRequest(ID.addressRequest(Message.newBuilder())).build();

    assertThat(request.getRouteBranchesList()).containsExactly(ID.branch());
    assertThat(ID.isAddressedBy(request)).isTrue();
    assertThat(fork.isAddressedBy(request)).isFalse();
    assertThat(fork.isAddressedBy(Message.getDefaultInstance())).isTrue();
  }
}
