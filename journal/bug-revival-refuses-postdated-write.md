# A revived shard refuses the write of an earlier commit with a future timestamp

Open. Suspected by an independent, model-run test of the commit protocol, and confirmed in the simulator.

**Symptom.** A shard loses its quorum while a transaction's write is on the way to it, and is revived. The transaction's timestamp is later than the
time of the revival, as after the correction of fast clocks. Its ID resolves as `COMMITTED` and the other shards apply their writes, but the revived shard does not.
Unlike in [revival-half-applies](bug-revival-half-applies.md), the write was not lost with the owners: the decision shard had it.

**Cause.** A revived shard [takes the writes](bug-fork-locks-commit-on-chosen-chain.md) of a `COMMIT` that is older than its revival.
`LockVoter.lacksReadLock` decides that by comparing the commit timestamp with the network time of the revival. A commit timestamp exceeds those of the
records that it writes, so it can be ahead of the network time. The owner then answers `LATE`. `WriteDelivery` takes every `LATE` for the refusal of a fork's write,
counts it as a delivery, and reports the outcome. The same comparison applies after an adoption, which was not tested.

**Design of a fix.** Not implemented. Retransmission is no fix, because the answer never changes and the other locks would stay.
The comparison needs a time that no record can raise. The proposal can carry the coordinator's network time, which the register stores and `WriteDelivery` sends.
That covers a record with a future timestamp, but not a clock that is corrected between the commit and the revival. Only dropping the comparison for a revival covers both.
Its cost is that a revived shard takes the chosen writes of a majority that was only cut off, so that change needs its own test against rival commits.

**Tests.** `RevivedWriteScenarioTest.revivedShardTakesWriteOfEarlierCommitWithFutureTimestamp` is expected to fail. It installs a record whose timestamp is 5 minutes ahead.
`revivedShardTakesWriteOfEarlierCommit` is the same run without that offset, and passes.
