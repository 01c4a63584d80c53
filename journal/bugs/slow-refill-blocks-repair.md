# The slow refill of one owner blocks every other repair of its shard

**Found by** an independent, model-run test of the fixes to handoff.

**How it shows.** One of 5 owners of 36 MB got an empty disk, behind a downlink of 1 Mbit/s. A second owner that
was killed during the refill had not been replaced after 170 s, although a fast spare node was free. One that
only restarted had not rejoined after 70 s. The shard stays at 3 of 5 owners until the refill ends.

**Cause.** The wiped owner is live under a new incarnation, so every plan requires its copy, and the running
staging blocks all others. `HandoffDriver.hedgeSlowRepair` omitted a slow peer only if it was no owner yet, and
started no second staging for a rejoin.

**Fix.** The second staging treats a slow owner like [one that refuses its copy](refusing-owner-blocks-rejoin.md):
it keeps its old incarnation, or replaces it if a peer is left over. It may be a mere rejoin, and never shrinks the
shard. The refill continues in the next epoch with the rows that it has. The delay before a second staging now
counts only active owners as spare, so it is 30 s here. Further stagings follow at doubled delays, each without
all slow peers, which also covers two slow substitutes.

**Cost.** Each further staging can copy the shard once more; not measured. With 7 owners, a rejoin beside one slow
refill still waits up to 120 s, while 5 owners are active.

**Tests.** `RepairDelayScenarioTest`: `rejoinsAfterRestartDuringSlowRefillOfOtherOwner`,
`replacesFailedOwnerDuringSlowRefillOfOtherOwner`, `replacesFailedOwnerIfFirstTwoSubstitutesAreSlow` and
`keepsFiveOwnersWhileOnlySubstituteIsSlow`.
