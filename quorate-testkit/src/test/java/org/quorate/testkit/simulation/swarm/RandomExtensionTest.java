package org.quorate.testkit.simulation.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Runs the first seeds that have each of the {@link RunExtensions}. The properties {@code
 * quorate.firstExtensionSeed} and {@code quorate.extensionSeedCount} select others.
 */
@Tag("slow")
class RandomExtensionTest {
  private static final long FIRST_SEED =
      Long.getLong("quorate.firstExtensionSeed", RunExtensions.FIRST_EXTENDED_SEED);
  private static final long SEED_COUNT = Long.getLong("quorate.extensionSeedCount", 6);

  @Test
  void keepsPromisesWithSiblings() {
    verifySeeds(extensions -> extensions.siblingCounts().size() >= 3, "siblings_started");
  }

  @Test
  void replacesNoValueOfOtherMember() {
    verifySeeds(RunExtensions::hasHolds, "holds_kept", "holds_replaced_after_expiry");
  }

  @Test
  void servesNoRevokedMember() {
    verifySeeds(RunExtensions::hasRevocations, "revocations_spread");
  }

  @Test
  void givesNeitherZoneNorVolunteersMajority() {
    verifySeeds(
        extensions -> extensions.volunteerFraction() > 0,
        "nodes_with_named_zone",
        "volunteers_drawn");
  }

  private static void verifySeeds(Predicate<RunExtensions> isSelected, String... expectedCounters) {
    List<RunResult> results =
        LongStream.iterate(FIRST_SEED, seed -> seed + 1)
            .mapToObj(RandomRun::new)
            .filter(run -> isSelected.test(run.getExtensions()))
            .limit(SEED_COUNT)
            .map(RandomRun::execute)
            .toList();

    assertThat(results)
        .filteredOn(RunResult::hasUnexplainedFailure)
        .extracting(result -> result.seed() + ": " + result.failure())
        .isEmpty();
    assertThat(results.stream().flatMap(result -> result.counters().keySet().stream()))
        .contains(expectedCounters);
  }
}
