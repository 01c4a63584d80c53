# One reply of a fork kept the chosen chain's replies from counting

Found in the review of [the fix for a fork's locks](fork-locks-commit-on-chosen-chain.md), and reproduced in the simulator.

**Symptom.** One owner of a [fork](fork-deletes-commits.md) grants a lock, and the client then learns the chosen route, whose epoch is no higher.
The attempt ignored every grant of the chosen chain. In the test it was abandoned and repeated. By the code, a read would have been refused as unavailable.

**Cause.** `QuorumTally` discarded its replies only for a later epoch or term.

**Fix.** A reply from another branch discards them too, unless they form a quorum. Callers admit only the branch of the cached route.
Two branches can have the same epoch, so `KeyGrants` now compares the branch as well.

**Cost.** None known.

**Test.** `ForkedLockScenarioTest.singleGrantOfForkChangesNoRecordOfChosenQuorum`, and two mutations.
