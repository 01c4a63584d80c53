package org.quorate.testkit.workload;

import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.transaction.commit.CommitStep;
import org.quorate.testkit.profile.Profile;

/** Where in its first commit attempt a coordinator goes silent. */
enum VanishPoint {
  PARTWAY,
  AFTER_LOCKS,
  AFTER_NEXT_STEP,
  AT_RANDOM_TIME;

  /** Draws a point, or null for a coordinator that stays. */
  static @Nullable VanishPoint drawPoint(Profile profile, Random random) {
    Profile.Coordinators coordinators = profile.coordinators();
    if (random.nextDouble() >= coordinators.vanishFraction()) {
      return null;
    }
    if (profile.app().uniformVanishing()) {
      return AT_RANDOM_TIME;
    }
    double uniform = random.nextDouble() - coordinators.partwayFraction();
    if (uniform < 0) {
      return PARTWAY;
    }
    return uniform < coordinators.afterLocksFraction() ? AFTER_LOCKS : AFTER_NEXT_STEP;
  }

  /**
   * Returns the step after which the coordinator sends nothing, or null if it depends on no step.
   */
  @Nullable CommitStep getLastStep() {
    if (this == AT_RANDOM_TIME) {
      return null;
    }
    return this == AFTER_NEXT_STEP ? CommitStep.SENT_NEXT_STEP : CommitStep.SENT_LOCKS;
  }
}
