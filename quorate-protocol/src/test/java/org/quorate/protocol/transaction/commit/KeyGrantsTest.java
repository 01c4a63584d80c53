package org.quorate.protocol.transaction.commit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.Principal;
import org.quorate.protocol.Keys;
import org.quorate.protocol.QuorumTally;
import org.quorate.protocol.ScriptedOwners;
import org.quorate.protocol.transaction.paxos.OutcomeSubscriptions;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.Voter;

class KeyGrantsTest {
  private final QuorumTally<Vote> tally = new QuorumTally<>(LockRound::isGrant);
  private final KeyGrants grants =
      new KeyGrants(
          Keys.encodeKey("drill"),
          new OutcomeSubscriptions(
              new ScriptedOwners(Principal.ADMINISTRATOR).getContext(), () -> {}));

  @ParameterizedTest
  @CsvSource({"5, 0, 4", "6, 0, 2", "5, 1, 2", "4, 1, 2"})
  void singleGrantCountsOnlyInConfigurationOfQuorum(
      long quorumEpoch, int quorumBranch, long expectedVersion) {
    addGrant(Voter.newBuilder().setEpoch(5), /* version= */ 4);

    Voter.Builder voter = Voter.newBuilder().setEpoch(quorumEpoch).setBranch(quorumBranch);
    addGrant(voter.setIndex(1), /* version= */ 2);
    addGrant(voter.setIndex(2), /* version= */ 2);

    assertThat(requireNonNull(grants.findRecord(tally)).record().getVersion())
        .isEqualTo(expectedVersion);
  }

  private void addGrant(Voter.Builder voter, long version) {
    Vote grant =
        Vote.newBuilder()
            .setKind(Vote.Kind.GRANTED)
            .setVoter(voter.setCount(3))
            .setRecord(Record.newBuilder().setVersion(version))
            .build();
    tally.addReply(grant.getVoter(), grant);
    grants.addGrant(grant);
  }
}
