# A revived shard refused the write of an earlier commit with a future timestamp

Fixed. Suspected by an independent, model-run test of the commit protocol, and confirmed in the simulator.

**Symptom.** A shard lost its quorum while a transaction's write was on the way to it, and was revived. The transaction's timestamp was later than the
time of the revival, as after the correction of fast clocks. Its ID resolved as `COMMITTED` and the other shards applied their writes, but the revived shard did not.
Unlike in [revival-half-applies](revival-half-applies.md), the write was not lost with the owners: the decision shard had it.

An adopted shard had the same fault, and the opposite one: it took a fork's write whose timestamp preceded the adoption.

**Cause.** A restored shard [takes the writes](fork-locks-commit-on-chosen-chain.md) of a `COMMIT` from before its revival or adoption.
`LockVoter.lacksReadLock` decided that by comparing the commit timestamp with the network time of the restore. A commit timestamp exceeds those of the
records that it writes, so it can be ahead of the network time. Nor does a time tell the original network from its fork.

**Fix.**

| The write's lock is from | The owner takes the write if |
|---|---|
| The same generation | The lock's branch is the owner's, or one that an adoption in its route has left. No clock is involved, and a fork's branch is neither. |
| An earlier generation | The shard has not [settled](../revival-settlement.md) yet. |

**Rejected.** Taking every write of an earlier generation. A majority that is only cut off could then overwrite the revived shard's commits at any later time.

**Failed attempt.** Taking a write whose ID precedes the revival [lost a commit of the revived shard](old-id-overwrites-revived-shard.md), and was undone.

**Cost.** An adopted shard no longer takes a write whose lock follows a resumption that only a later copy has seen.

**Partial fix.** Taking a write whose lock the revival had merged still refused it if no survivor had that lock.

**Tests.** `RevivedWriteScenarioTest`, `ForkedLockScenarioTest.adoptedShardTakesWriteOfOriginalNetworkAndNotOfFork` and
`revivedShardRefusesWriteOfLaterTransactionOnLostChain`, and `mutations/writes.toml`.
