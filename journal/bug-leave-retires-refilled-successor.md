# `leave` retires a wiped owner that is being chosen as the only owner

**Found by** an independent, model-run test of the fixes to handoff.

**How it shows.** One of 3 nodes has an empty disk and the other two are leaving, so it is staged as the only
owner. It is asked to leave between its copy and the end of the election. It reports that it has retired, and is
then chosen. The shard still had no quorum 50 s after three new nodes had started.

**Cause.** A leave [waits for a staged copy](bug-leave-retires-successor.md), but
`CopyManager.isStagedAsNewOwner` ignores a copy whose source route lists this node. A wiped owner is listed
there and has no role, so nothing delays its leave.

**Not fixed.** The leave would have to wait for the copies of a listed owner that has no role, too.

**Test.** `LeaveScenarioTest.commitsAfterWipedOwnerIsAskedToLeaveDuringItsElection` is expected to fail. Without
the third leave, the transaction commits.
