# Nodes accept a shard that exceeds their disk limit

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A single node held 5,000 values of 2,100 bytes: 10.6 MB of rows in 20.7 MB of pages. Two nodes
with `--disk-limit 15M` joined, became the shard's majority, and ended 32% above their limit. Every write was
refused from then on.

**Cause.** A staging request named the size of the rows, and the recipient compared it with a limit on pages. A
node above its limit refuses a shard, but the store measures itself only at a checkpoint, which came after the
election.

**Fix.** The request names the shard's share of the sender's pages. A new owner also reports its copy as ready
only if twice its unmeasured writes fit the limit; otherwise the next checkpoint decides.

**Cost.** A handoff to a node near its limit waits for a checkpoint, about 10 s at most. A source with many partly
filled pages overstates the shard, which can make a node refuse one that would just fit. Neither was measured.

**Tests.** `DiskLimitScenarioTest`, `SqliteStorageTest.unmeasuredBytesCoverPagesThatNextCheckpointAdds`.
