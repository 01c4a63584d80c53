package org.quorate.testkit.scenario;

import org.junit.jupiter.api.Test;

/** The same revivals with staged commits, where an accepted proposal is STAGED. */
final class StagedRevivedAcceptScenarioTest extends RevivedAcceptScenarioTest {
  @Override
  boolean permitsStagedCommit() {
    return true;
  }

  /** The staged commit does not reach the known bug of the inherited test. */
  @Test
  @Override
  void expiresIdThatWasAbandonedAfterBackup() {
    super.expiresIdThatWasAbandonedAfterBackup();
  }
}
