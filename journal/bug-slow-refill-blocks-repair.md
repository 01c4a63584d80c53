# The slow refill of one owner blocks every other repair of its shard

**Found by** an independent, model-run test of the fixes to handoff.

**How it shows.** One of 5 owners of 36 MB got an empty disk, behind a downlink of 1 Mbit/s. A second owner that
was killed during the refill had not been replaced after 170 s, although a fast spare node was free. One that
only restarted had not rejoined after 70 s. The shard stays at 3 of 5 owners until the refill ends.

**Cause.** The wiped owner is live under a new incarnation, so every plan requires its copy, and the running
staging blocks all others. `HandoffDriver.hedgeSlowRepair` omits a slow peer only if it is no owner yet, and
starts no second staging for a rejoin.

**Not fixed.** The second staging would have to keep the slow owner's old incarnation, as plans do for
[an owner that refuses its copy](bug-refusing-owner-blocks-rejoin.md), without discarding the refill's progress.

**Test.** `RepairDelayScenarioTest.rejoinsAfterRestartDuringSlowRefillOfOtherOwner` is expected to fail. If the
slow owner keeps its disk, the other one rejoins. The variant with a killed owner has no test.
