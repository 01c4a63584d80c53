# `leave` retires a chosen owner that is cut off for 20 s

**Found by** review of the fix for [a successor that leaves](bug-leave-retires-successor.md).

**How it shows.** The only owner of a shard chooses a successor, which is asked to leave and receives nothing
for 20 s. The successor retires, and the shard has no quorum. The sealed owner keeps the records.

**Cause.** A leave waits for a staged copy, but `CopyManager` abandons that after 20 s without a request.

**Not fixed.** The node would need the old owner's promise not to choose it.

**Test.** `LeaveScenarioTest.commitsAfterLeavingSuccessorLearnsOfItsElectionLate` is expected to fail. With a
delay of 1 s, the transaction commits.
