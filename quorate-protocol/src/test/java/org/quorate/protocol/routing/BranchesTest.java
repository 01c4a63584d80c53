package org.quorate.protocol.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Route;

class BranchesTest {
  @Test
  void resumptionThatOtherChainLacksIsFork() {
    Route chosen = createRoute(4, 3);
    Route fork = Branches.addResumption(createRoute(9, 7), 2, 1_000);

    assertThat(Branches.isFork(fork, chosen)).isTrue();
    assertThat(Branches.isFork(chosen, fork)).isFalse();
    assertThat(Branches.mayDescendFrom(fork, Branches.getRoleId(chosen))).isFalse();
  }

  @Test
  void successorOfResumedEpochIsNoForkOfThatEpoch() {
    Route resumed = createRoute(2, 3);
    Route successor = Branches.addResumption(createRoute(3, 3), 2, 1_000);

    assertThat(Branches.isFork(successor, resumed)).isFalse();
    assertThat(Branches.isFork(resumed, successor)).isFalse();
    assertThat(Branches.mayDescendFrom(successor, Branches.getRoleId(resumed))).isTrue();
  }

  @Test
  void smallerAndThenLaterOfTwoResumptionsIsFork() {
    Route small = Branches.addResumption(createRoute(5, 3), 2, 1_000);
    Route large = Branches.addResumption(createRoute(5, 7), 2, 2_000);
    Route later = Branches.addResumption(createRoute(5, 7), 2, 3_000);

    assertThat(Branches.isFork(small, large)).isTrue();
    assertThat(Branches.isFork(later, large)).isTrue();
    assertThat(List.of(small, later)).noneMatch(other -> Branches.isFork(large, other));
  }

  @Test
  void chainIsNoForkOfItselfAfterOldResumptionsAreDropped() {
    List<Route> chain = new ArrayList<>();
    Route route = createRoute(1, 3);
    for (int epoch = 1; epoch <= 3 * Branches.MAX_RESUMPTION_COUNT; epoch++) {
      route = Branches.addResumption(route.toBuilder().setEpoch(epoch + 1).build(), epoch, epoch);
      chain.add(route);
    }

    assertThat(route.getResumptionsCount()).isEqualTo(Branches.MAX_RESUMPTION_COUNT);
    for (Route first : chain) {
      assertThat(chain).noneMatch(second -> Branches.isFork(first, second));
    }
  }

  @Test
  @ExpectedToFail(value = "fork-replaces-chain", withExceptions = AssertionError.class)
  void forkIsRecognizedAfterItHasDroppedItsFirstResumption() {
    Route fork = createRoute(2, 3);
    for (int epoch = 2; epoch <= 2 + 2 * Branches.MAX_RESUMPTION_COUNT; epoch++) {
      fork = Branches.addResumption(fork.toBuilder().setEpoch(epoch + 1).build(), epoch, epoch);
    }

    assertThat(Branches.isFork(fork, createRoute(4, 3))).isTrue();
  }

  private static Route createRoute(long epoch, int ownerCount) {
    return Route.newBuilder()
        .setShard(Shards.ROOT)
        .setEpoch(epoch)
        .addAllOwners(Collections.nCopies(ownerCount, ByteString.EMPTY))
        .build();
  }
}
