# A restart forgets an orphan that only one owner knew

**Found by** a test of [orphans](../orphans.md) on real processes.

**How it showed.** A vanished client's lock reaches one record owner alone. That owner deletes the lock, and
restarts before it has reached the decision owners. None of 120 such IDs got an outcome unprompted. Resolving
one aborts it.

**Cause.** Once the lock was deleted, the duty to report the ID existed only in the memory of `LockHolders`.
`ReleaseReporter` had the same flaw for an attempt that was released while its decision shard had no quorum.

**Fix.** Both store the ID in a table of its own, in the task that deletes the lock, and delete it once the
decision owners have answered. A starting node reports every ID in that table.

**Cost.** One write and one deletion, neither synced, for each such attempt. Not measured.

**Tests.** `UnpromptedAbortScenarioTest.settlesOrphanWhoseOnlyLockIsSupersededBeforeItsOwnerRestarts` and
`LostShardScenarioTest.settlesIdWhoseCoordinatorReleasedItsLocksAndVanished`.
