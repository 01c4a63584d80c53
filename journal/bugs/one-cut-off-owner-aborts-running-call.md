# one-cut-off-owner-aborts-running-call

**Found by** an independent, model-run test of admission and settlement.

**How it showed.** One of three nodes missed a client's messages for 17 s. All 20 uncontended functions of 25 s were refused as `ABORTED`,
although they renewed their IDs at a quorum every 6 s.

**Cause.** One owner's timer sufficed. The other owners granted its abort, whatever their own timers said.

**Fix.** Such an abort is marked `unprompted`. An owner that has had a lock request or progress for the ID in the last 8 s ([now 14 s](short-client-outage-aborts-running-call.md)) replies
`LATE`. Any quorum of the abort includes an owner that has granted the renewal. The refused owner tries again after 6 s. Both times together
are below the 15 s of the other owners' timers, so the bound of 30 s keeps its margin. `resolveOutcome` is not marked, and still wins.

**Limit.** The time of the latest message is volatile. If an owner of the renewal's quorum restarts while another is cut off, the two can
still abort the call, which is a safe outcome.

**Cost.** One map entry for each unsettled ID, and one refused attempt every 6 s while an owner is cut off. Not measured.

**Tests.** `IdRenewalScenarioTest.commitsAlthoughOneOwnerMissesEveryRenewal` and `commitsAlthoughOneOwnerIsPartitioned` fail without the fix.
`resolvesIdOfRunningCall` and `settlesIdWhoseCoordinatorCrashesAfterRefusedAbort` cover the two exceptions.
