# `leave` retires a wiped owner that is being chosen as the only owner

**Found by** an independent, model-run test of the fixes to handoff.

**How it shows.** One of 3 nodes has an empty disk and the other two are leaving, so it is staged as the only
owner. It is asked to leave between its copy and the end of the election. It reports that it has retired, and is
then chosen. The shard still had no quorum 50 s after three new nodes had started.

**Cause.** A leave [waits for a staged copy](leave-retires-successor.md), but
`CopyManager.isStagedAsNewOwner` ignored a copy whose source route lists this node. A wiped owner is listed
there and has no role, so nothing delayed its leave.

**Fix.** A leave waits for every copy, and for the node's [nominations](leave-retires-uninformed-successor.md).

**Cost.** The leave of a wiped owner during its refill takes up to 20 s longer.

**Test.** `LeaveScenarioTest.commitsAfterWipedOwnerIsAskedToLeaveDuringItsElection`.
