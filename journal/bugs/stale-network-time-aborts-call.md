# stale-network-time-aborts-call

Found by a scenario with the faults of [a failing seed](failing-seeds.md), 5020954.

**Symptom.** Just after the clocks of three of five owners were corrected, the other two still had a network
time a year ahead, and a third owner was slow. One of ten calls was refused as aborted after about 3 s.

**Cause.** An owner whose network time is ahead votes `LATE`, so no lock request restarts its timer in
`ReceiptTimers`. To it the ID looks old, so it aborts the ID after 2 s, while the call waits for the third owner.

**Fix.** A `LATE` vote on the receipt restarts a running timer, like a grant. The 30 s run from the coordinator's
last message, so the bound is unchanged. There is no other cost.

**Test.** `CorrectedClockScenarioTest.commitsAfterDelayOfThirdOwner`. It requires that no abort starts, because the
other owners now [refuse one](one-cut-off-owner-aborts-running-call.md).
