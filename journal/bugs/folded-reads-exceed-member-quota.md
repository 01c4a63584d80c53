# A member's reads of ledgers with pending appends exceed its quota of locks

**Open.** Found by an independent, model-run test, by reading. The simulator confirms it; it was not run on real nodes.

**How it shows.** A function of a member with `read,write` reads 16 ledgers of 230 KB, each with a committed append that no owner has folded yet, and writes another key.
The owners answer `OVERLOADED`, and the call does not commit. It commits with 12 ledgers, and for an administrator. The test keeps the owners from folding;
in a network that takes frequent appends to all of those ledgers.

**Cause.** No owner has a version that the coordinator has folded, so `WriteSet` puts its whole value into the lock. Those values count against the member's 3 MiB,
but not in `RequestCommit.mayExceedLockQuota`, which makes a member delegate.

**Fix to try.** Count them there too. That was not built: the delegate's votes need the owners to have folded those versions, so it may only move the wait.
The member would also release its locks first, so the appends that wait for them would make its reads stale. A lock that names the pending appends in place of the value would avoid both.

**Test.** `MessageSizeScenarioTest#commitsFunctionOfMemberThatHasFoldedManyLargeRecords`, an expected failure.
