# A revived shard refused the write of an earlier commit with a future timestamp

Open in part. Suspected by an independent, model-run test of the commit protocol, and confirmed in the simulator.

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
| An earlier generation | The revival has merged the attempt's lock on that key, or the commit timestamp precedes the revival. |

**Rejected.** Taking every write of an earlier generation. A majority that is only cut off could then overwrite the revived shard's commits at any later time.

**Failed attempt.** Taking a write whose ID precedes the revival [lost a commit of the revived shard](old-id-overwrites-revived-shard.md), and was undone.

**Cost.** No message or format changed.
An adopted shard no longer takes a write whose lock follows a resumption that only a later copy has seen.

**What is left.** The first case has an expected failure in `RevivedWriteScenarioTest`. The second comes from reading the code.

- The write is refused if no survivor had its lock. The revived shard then sees what a cut-off majority's later commit would show it.
- A revived route lists no resumptions of the lost chain, so it takes an earlier write of that chain's fork.

**Tests.** `RevivedWriteScenarioTest`, `ForkedLockScenarioTest.adoptedShardTakesWriteOfOriginalNetworkAndNotOfFork` and
`revivedShardRefusesWriteOfLaterTransactionOnLostChain`, and `mutations/writes.toml`.
