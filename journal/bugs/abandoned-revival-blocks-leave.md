# An abandoned revival kept a survivor from leaving

**Found by** an independent, model-run test of the fixes to revival.

**How it showed.** A revival gave up because the lost owners had returned, and the shard regained 5 of 5 owners. `quorate leave` on a
survivor then timed out after 5 minutes.

**Cause.** The survivor kept its fenced role for 10 minutes, because no known route had reached the revival's epoch.

**Fix.** A fence records the latest known epoch of the lost chain. A later epoch of that generation ends the hold, and the role then
retires by the ordinary rules. A fence that an earlier release wrote has no such epoch, and is still held for 10 minutes.

**Cost.** One number in each fence.

**Test.** `OvertakenRevivalScenarioTest.survivorLeavesAfterAbandonedRevival`.
