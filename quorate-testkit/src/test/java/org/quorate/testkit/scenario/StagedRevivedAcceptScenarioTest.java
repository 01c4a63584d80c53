package org.quorate.testkit.scenario;

/** The same revivals with staged commits, where an accepted proposal is STAGED. */
final class StagedRevivedAcceptScenarioTest extends RevivedAcceptScenarioTest {
  @Override
  boolean permitsStagedCommit() {
    return true;
  }
}
