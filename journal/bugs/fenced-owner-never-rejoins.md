# The survivors of an abandoned revival never rejoined

**Found by** the test of [a majority that returns during a merge](revival-replaces-returned-majority.md).

**How it showed.** A revival fenced two of five owners and gave up, because a partition had ended. The shard served with the
other three, and the two were still suspended 5 minutes later.

**Cause.** No owner had restarted, so the planned successor named the same incarnations. `HandoffDriver` proposed no successor
that equaled the current configuration.

**Fix.** It proposes one if the plan has staged a suspended owner.

**Cost.** One handoff after such a revival.

**Test.** `RevivalSourceScenarioTest.mergeDoesNotReplaceMajorityThatReturnsMeanwhile`.
