# A shard without a quorum delayed the aborts of unknown IDs in healthy shards

**Fixed.** Found by an independent, model-run test.

**How it showed.** A gateway had 600 unknown IDs in a lost shard, and then 20 in a healthy one. 9 of these 20 had no outcome after 30 s.

**Cause.** `UnfinishedAborts` had 64 slots for all shards. Each abort in the lost shard held one for up to 10 s, and was repeated without end.

**Fix.** Each shard may run 16 aborts even if the 64 slots are taken. IDs without a cached route count as one shard.

**Cost.** A client runs up to 16 more concurrent aborts for each shard with unknown IDs.

**What remains.** The limit of 4,096 IDs is still shared, so a lost shard can fill it. Hundreds of IDs in one healthy shard can exceed 30 s while they wait for slots; that was not measured.

**Test.** `UnfinishedAbortScenarioTest#abortsIdsOfHealthyShardWhileAnotherShardHasNoQuorum`, which failed without the fix.
