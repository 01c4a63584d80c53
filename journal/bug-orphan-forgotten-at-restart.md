# A restart forgets an orphan that only one owner knew

**Found by** a review of the [orphans'](orphans.md) design. It has been shown only in the simulator.

**How it showed.** A vanished client's lock reaches one record owner alone. A newer version removes the lock,
and that owner restarts before it has reached the decision owners. The ID then has no outcome until it is
resolved, and is aborted then.

**Cause.** Once the lock is deleted, the duty to report the ID exists only in the memory of `LockHolders`.

**Not fixed.** No fix was attempted.

**Test.** `UnpromptedAbortScenarioTest.settlesOrphanWhoseOnlyLockIsSupersededBeforeItsOwnerRestarts` is
expected to fail. `settlesOrphanWhoseOnlyLockIsSuperseded` is the same without the restart, and passes.
