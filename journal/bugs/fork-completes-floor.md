# The replies of a fork completed a floor round

**Found by** a review of the fix for [exports that mixed chains](export-mixes-chains.md), from the code. Reproduced in the simulator.

**How it showed.** All three owners of the root shard's first configuration were rolled back, after the network had split. A client knew the network's route of one
shard, and the root's route for the others. Its append b passed an earlier append a by a [floor round](../append-floor.md), which the fork answered for those other shards. An append c
started after b had ended, and was ordered before a, which was ordered before b. No record was written on the fork.

**Cause.** `FloorRound` did not compare its replies with the cached routes, although the route of the first shard showed that the root's epoch had not been resumed.

**Fix.** Like every quorum call, the round ignores a reply that a cached route contradicts, and looks up that shard. The append keeps waiting until a later round succeeds.

**Cost.** A round that resumed owners have answered fails if its client learns of their first handoff meanwhile. Not measured.

**Left.** A client that knows no contradicting route [cannot tell a fork from the network](fork-deletes-commits.md).

**Tests.** `ForkedFloorScenarioTest`.
