# A conflict stopped only some of the shards that a fork overlapped

**Found by** seed 4 of `RandomMachineScenarioTest`, once its rollbacks ended in [a conflict](larger-fork-replaces-chain.md). Real nodes were not run.

**How it showed.** A fork's shard overlapped four of the network's. Two stopped and two kept serving, so `recover --keep` was refused for those: they had a quorum.

**Cause.** An owner reported its rival to the owners of both configurations, and to those of one cached route. Nobody told the owners of the other shards.

**Fix.** With each report, a node also sends the rival to the owners of a random position in the rival's shard.

**Cost.** One more report or route lookup every 1.5 s for each rival. With many shards, the last one stops later than the first.

**Test.** That seed failed without the fix. So does `OverlappingForkScenarioTest#conflictStopsEveryShardThatForkOverlaps`, which a mutation in `conflicts.toml` shows.
