# A committed add was lost after two datagrams were reordered

Found by an independent, model-run test of the commit protocol.

**Symptom.** Adds of 1 and 10 to a balance of 100 both committed, and the balance was 101.

**Cause.** An attempt queued with a *reservation*, a shared lock with an `Add`, and then voted with an
exclusive `Replace`. A reservation that arrived after the vote overwrote the change of the granted
lock. The lock was then shared, so the owner granted a rival too, and the first attempt's confirmation
made it exclusive again with no check.

**Fix.** Reservations are [no longer locks](../queue-admission.md). An owner also refuses any request that
would alter the change of a stored lock (`LockVoter.isSuperseded`).

The same rule closes a second case, found by reading the code. The read lock of a declared write could
arrive after its vote and after a handoff. It granted the merged shared lock behind an exclusive one,
and the vote then inherited that grant.

**Cost.** One comparison of the change for each repeated request. Not measured.

**Tests.** `LockGrantScenarioTest`: `lateRequestDoesNotMakeExclusiveLockShared` and
`lateReadLockGrantsNoVoteBehindExclusiveLock`.
