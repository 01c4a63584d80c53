# A restart forgets an orphan that only one owner knew

**Found by** a test of [orphans](orphans.md) on real processes.

**How it showed.** A vanished client's lock reaches one record owner alone. That owner deletes the lock, and
restarts before it has reached the decision owners. None of 120 such IDs got an outcome unprompted. Resolving
one aborts it.

**Cause.** Once the lock is deleted, the duty to report the ID exists only in the memory of `LockHolders`.

**Not fixed.** No fix was attempted. Storing the ID needs a table of its own.

**Test.** `UnpromptedAbortScenarioTest.settlesOrphanWhoseOnlyLockIsSupersededBeforeItsOwnerRestarts` is
expected to fail. `settlesOrphanWhoseOnlyLockIsSuperseded` is the same without the restart, and passes.
