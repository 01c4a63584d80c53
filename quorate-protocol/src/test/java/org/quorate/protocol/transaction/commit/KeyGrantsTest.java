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
import org.quorate.protocol.wire.BrokenLock;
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

  /** A rival's version can end the write lock of a broken attempt at an owner with no register. */
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void keepsBreakUnlessQuorumOfRecordsListsIt(boolean hasQuorum, int expectedCount) {
    Record.Builder rival =
        Record.newBuilder().setVersion(2).addBrokenLocks(BrokenLock.newBuilder().setAttemptId(7));
    addGrant(Voter.newBuilder().setEpoch(1), hasQuorum ? rival : Record.newBuilder().setVersion(1));
    addGrant(Voter.newBuilder().setEpoch(1).setIndex(1), rival);

    assertThat(requireNonNull(grants.findRecord(tally)).brokenLocks()).hasSize(expectedCount);
  }

  private void addGrant(Voter.Builder voter, long version) {
    addGrant(voter, Record.newBuilder().setVersion(version));
  }

  private void addGrant(Voter.Builder voter, Record.Builder record) {
    Vote grant =
        Vote.newBuilder()
            .setKind(Vote.Kind.GRANTED)
            .setVoter(voter.setCount(3))
            .setRecord(record)
            .build();
    tally.addReply(grant.getVoter(), grant);
    grants.addGrant(grant);
  }
}
