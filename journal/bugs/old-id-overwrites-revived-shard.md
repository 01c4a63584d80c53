# old-id-overwrites-revived-shard

**Found by** an independent, model-run test of the fix for [revival-refuses-postdated-write](revival-refuses-postdated-write.md), which caused it.

**How it showed.** A client created an ID and was paused. Four of a shard's seven owners were cut off, the shard was revived, and it acknowledged an append.
The client resumed, locked that record on the cut-off owners, and committed under its ID. The revived shard replaced the append with that write, in 3 of 3 runs on 12 nodes.

**Cause.** `LockVoter.precedesRevival` took the time of the ID for the time of the lock.

**Fix.** That condition is gone. Only a merged lock or the commit timestamp shows that a write precedes the revival.

**Cost.** The earlier bug returns for a write whose lock no survivor had.

**Tests.** `ForkedLockScenarioTest.revivedShardRefusesWriteOfLaterTransactionOnLostChain` fails without the fix, and has a mutation.
`writeFromBeforeRevivalReplacesNoCommitOfRevivedShard` looked for the same loss through the commit timestamp, and found none with one owner. [With three it exists](late-write-overwrites-revived-shard.md).
