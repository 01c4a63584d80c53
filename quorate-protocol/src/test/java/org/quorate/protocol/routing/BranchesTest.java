package org.quorate.protocol.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Rejection;
import org.quorate.protocol.wire.Resumption;
import org.quorate.protocol.wire.Route;

class BranchesTest {
  @Test
  void resumptionThatOtherChainLacksIsFork() {
    Route chosen = createRoute(4, 3);
    Route fork = addResumption(createRoute(9, 7), 2, 1_000);

    assertThat(Branches.isFork(fork, chosen)).isTrue();
    assertThat(Branches.isFork(chosen, fork)).isFalse();
    assertThat(Branches.mayDescendFrom(fork, Branches.getRoleId(chosen))).isFalse();
  }

  @Test
  void successorOfResumedEpochIsNoForkOfThatEpoch() {
    Route resumed = createRoute(2, 3);
    Route successor = addResumption(createRoute(3, 3), 2, 1_000);

    assertThat(Branches.isFork(successor, resumed)).isFalse();
    assertThat(Branches.isFork(resumed, successor)).isFalse();
    assertThat(Branches.mayDescendFrom(successor, Branches.getRoleId(resumed))).isTrue();
  }

  @Test
  void ownerCountsAndClocksChooseNoChain() {
    Route small = addResumption(createRoute(5, 3), 2, 1_000);
    Route large = addResumption(createRoute(5, 7), 2, 2_000);
    Route later = addResumption(createRoute(5, 7), 2, 3_000);

    assertConflict(small, large);
    assertConflict(large, later);
  }

  @Test
  void twoResumptionsConflictWhateverTheirPrefixes() {
    Route root = addResumption(createRoute(9, 7), 2, 1_000);
    Route half = addResumption(createRoute(5, 3), 2, 2_000).toBuilder().setShard(2).build();

    assertConflict(root, half);
  }

  @Test
  void rejectionCoversNoLaterEpochOfRival() {
    Route rival = addResumption(createRoute(4, 3), 2, 1_000);
    Route.Builder own = addResumption(createRoute(5, 3), 2, 2_000).toBuilder();

    // As release 0.3.0 has stored it.
    own.addRejections(
        Rejection.newBuilder()
            .setResumption(rival.getResumptions(0))
            .setLastEpoch(rival.getEpoch()));

    assertThat(Branches.isFork(rival, own.build())).isTrue();
    assertThat(Branches.isFork(own.build(), rival)).isFalse();
    assertConflict(own.build(), rival.toBuilder().setEpoch(5).build());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 9})
  void revivalsConflictUnlessOneListsTheOther(long generation) {
    Route first = createRevivedRoute(2, -11L);
    Route second = createRevivedRoute(generation, -13L);
    Route third = createRevivedRoute(10, -11L, -15L);

    assertConflict(first, second);
    assertConflict(third, second);
    assertThat(Branches.getRoleId(first)).isNotEqualTo(Branches.getRoleId(second));
    assertThat(Branches.supersedesRoute(third, first)).isTrue();
    assertThat(Branches.supersedesRoute(second, createRoute(40, 7))).isTrue();
  }

  /** Its generation counted seconds, and its first resumption had the time of the revival. */
  @Test
  void revivalByEarlierReleaseKeepsItsNameAndIsListedByItsTime() {
    long generation = 63_800_000;
    long entryEpoch = (generation << Integer.SIZE) - 1;
    long clockMillis = 1_799_489_600_000L;
    Route stored = addResumption(createRevivedRoute(generation), entryEpoch, clockMillis);

    assertThat(Branches.getRoleId(stored).getBranch())
        .isEqualTo(Long.hashCode(clockMillis + (entryEpoch << 48)));
    assertThat(RevivalIds.collectIds(List.of(stored))).containsExactly(generation);
    assertThat(Branches.supersedesRoute(stored, createRevivedRoute(generation - 60))).isTrue();
    assertThat(
            Branches.supersedesRoute(createRevivedRoute(generation + 1, generation, -11L), stored))
        .isTrue();
    assertConflict(stored, createRevivedRoute(1, -11L));
  }

  /** The revival that the new one lists had replaced it, but listed nothing. */
  @Test
  void revivalReplacesPredecessorsOfListedRevivalByEarlierRelease() {
    long generation = 63_800_000;
    Route revived = createRevivedRoute(generation + 1, generation, Long.MIN_VALUE + 1);

    assertThat(Branches.supersedesRoute(revived, createRevivedRoute(generation - 60))).isTrue();
    assertConflict(revived, createRevivedRoute(generation + 60));
  }

  private static void assertConflict(Route first, Route second) {
    assertThat(Branches.isConflict(first, second)).isTrue();
    assertThat(Branches.isConflict(second, first)).isTrue();
    assertThat(Branches.isFork(first, second)).isFalse();
    assertThat(Branches.isFork(second, first)).isFalse();
  }

  private static Route createRevivedRoute(long generation, Long... revivalIds) {
    return createRoute(generation << Integer.SIZE, 1).toBuilder()
        .addAllRevivalIds(List.of(revivalIds))
        .build();
  }

  @Test
  void forkIsRecognizedWithFullList() {
    Route chosen = createRoute(4, 3);
    Route fork = resumeRepeatedly(createRoute(2, 3), Branches.MAX_RESUMPTION_COUNT);

    assertThat(Branches.isFork(fork, chosen)).isTrue();
    assertThat(Branches.isFork(chosen, fork)).isFalse();
    assertThat(Branches.mayDescendFrom(fork, Branches.getRoleId(chosen))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 16, 17, Branches.MAX_RESUMPTION_COUNT})
  void forkFromBeforeFirstResumptionOfChosenChainIsRecognized(int resumptionCount) {
    Route chosen = resumeRepeatedly(createRoute(5, 3), resumptionCount);
    Route fork = addResumption(createRoute(9, 3), 2, 1_000);

    assertThat(Branches.isFork(fork, chosen)).isTrue();
    assertThat(Branches.isFork(chosen, fork)).isFalse();
  }

  @Test
  void chainIsNoForkOfItselfAfterFullListHasDroppedEntries() {
    List<Route> chain = new ArrayList<>(List.of(createRoute(1, 3)));
    for (int count : new int[] {1, 20, Branches.MAX_RESUMPTION_COUNT - 22, 1}) {
      chain.add(resumeRepeatedly(Iterables.getLast(chain), count));
    }
    Route full = Iterables.getLast(chain);
    Route next = resumeRepeatedly(full, 1);
    chain.addAll(List.of(next, resumeRepeatedly(next, 40)));

    assertThat(next.getResumptionsList())
        .hasSize(Branches.MAX_RESUMPTION_COUNT)
        .startsWith(full.getResumptions(1));
    for (Route first : chain) {
      assertThat(chain).noneMatch(second -> Branches.isFork(first, second));
    }
  }

  /** An earlier release kept the latest 16 entries, and marked none. */
  @Test
  void chainIsNoForkOfItselfAfterEarlierReleaseHasShortenedList() {
    Route early = resumeRepeatedly(createRoute(1, 3), 3);
    Route.Builder stored = createRoute(40, 3).toBuilder();
    for (int epoch = 24; epoch < 40; epoch++) {
      stored.addResumptions(Resumption.newBuilder().setEpoch(epoch).setClockMillis(epoch));
    }
    List<Route> chain = List.of(early, stored.build(), resumeRepeatedly(stored.build(), 20));

    for (Route first : chain) {
      assertThat(chain).noneMatch(second -> Branches.isFork(first, second));
    }
  }

  @Test
  void routeFromBeforeAdoptionYieldsUnlessItIsAncestor() {
    Route backup = createRoute(2, 3);
    Route adopted = adoptRoute(backup, 1);
    Route truncated =
        createRoute(40, 3).toBuilder()
            .addAllResumptions(
                resumeRepeatedly(createRoute(4, 3), 36).getResumptionsList().subList(20, 36))
            .build();

    assertThat(Branches.isFork(backup, adopted)).isFalse();
    assertThat(Branches.supersedesRoute(adopted, backup)).isTrue();
    for (Route late : List.of(createRoute(9, 3), resumeRepeatedly(backup, 1), truncated)) {
      assertThat(Branches.isFork(late, adopted)).isTrue();
      assertThat(Branches.isFork(adopted, late)).isFalse();
    }
    assertThat(Branches.hasDivergedBefore(Branches.summarizeChain(createRoute(9, 3)), adopted))
        .isTrue();
  }

  @Test
  void twoAdoptionsConflictAndRejectNothing() {
    Route adopted = adoptRoute(createRoute(2, 3), 1);
    Route late = adoptRoute(createRoute(7, 3), 2);
    Route adoptedByEarlierRelease =
        adopted.toBuilder()
            .setResumptions(0, adopted.getResumptions(0).toBuilder().clearStartsGeneration())
            .build();

    assertConflict(adopted, late);
    assertConflict(adoptedByEarlierRelease, late);
    assertConflict(resumeRepeatedly(adopted, Branches.MAX_RESUMPTION_COUNT), late);
    assertThat(
            Branches.findRivalResumption(
                adopted, adoptRoute(resumeRepeatedly(createRoute(2, 3), 1), 2)))
        .isNull();
  }

  @Test
  void lateRouteYieldsAfterAnyNumberOfResumptions() {
    Route adopted = adoptRoute(createRoute(2, 3), 1);
    for (int count : List.of(20, Branches.MAX_RESUMPTION_COUNT + 1)) {
      Route late = resumeRepeatedly(createRoute(4, 3), count);

      assertThat(Branches.isFork(late, adopted)).isTrue();
      assertThat(Branches.supersedesRoute(late, adopted)).isFalse();
      assertThat(Branches.hasDivergedBefore(Branches.summarizeChain(late), adopted)).isTrue();
    }
  }

  @Test
  void chainThatHasDroppedItsAdoptionDescendsFromIt() {
    Route adopted = adoptRoute(createRoute(2, 3), 1);
    Route later = resumeRepeatedly(adopted, Branches.MAX_RESUMPTION_COUNT);

    assertThat(Branches.supersedesRoute(later, adopted)).isTrue();
    assertThat(Branches.hasDivergedBefore(Branches.summarizeChain(later), adopted)).isFalse();
  }

  @Test
  void chainConflictsWithAncestorOnlyBeyondLimitOfDroppedAdoptions() {
    Route first = adoptRoute(createRoute(2, 3), 1);
    Route second = adoptRoute(first, 2);
    Route later = second;
    for (int index = 1; index < Adoptions.MAX_DROPPED_COUNT; index++) {
      later = adoptRoute(later, 2 + index);
    }
    later = resumeRepeatedly(later, Branches.MAX_RESUMPTION_COUNT);

    assertThat(Branches.supersedesRoute(later, second)).isTrue();
    assertThat(Branches.hasDivergedBefore(Branches.summarizeChain(later), second)).isFalse();
    assertConflict(later, first);
  }

  private static Route adoptRoute(Route route, long id) {
    return Branches.addResumption(
        route.toBuilder().setEpoch(route.getEpoch() + 1).build(),
        Resumption.newBuilder()
            .setEpoch(route.getEpoch())
            .setId(id)
            .setIsAdoption(true)
            .setStartsGeneration(true)
            .build());
  }

  /** Returns the route that follows {@code first} after {@code count} resumed epochs. */
  private static Route resumeRepeatedly(Route first, int count) {
    Route route = first;
    for (long epoch = first.getEpoch(); epoch < first.getEpoch() + count; epoch++) {
      route = addResumption(route.toBuilder().setEpoch(epoch + 1).build(), epoch, epoch);
    }
    return route;
  }

  private static Route addResumption(Route successor, long epoch, long clockMillis) {
    return Branches.addResumption(
        successor, Resumption.newBuilder().setEpoch(epoch).setClockMillis(clockMillis).build());
  }

  private static Route createRoute(long epoch, int ownerCount) {
    return Route.newBuilder()
        .setShard(Shards.ROOT)
        .setEpoch(epoch)
        .addAllOwners(Collections.nCopies(ownerCount, ByteString.EMPTY))
        .build();
  }
}
