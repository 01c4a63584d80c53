# No chain of appends is cut while the floor's shard has no quorum

**Narrowed.** Found by a model-run reading of the docs and the journal.

**How it showed.** An append waits for every earlier append of its chain, also on healthy shards, while the [floor](../append-floor.md) is unavailable. The same holds while the chain's timestamps are far ahead of the network time.

**Cause.** The network had one floor, in one shard.

**Fix.** The floor has three copies, in different quarters of the positions. A check and a raise each need two of them, at a quorum each (`FloorCopies.tla`).
With four or more shards of equal depth, no single lost shard stops a cut.

**Cost.** Each floor round goes to the owners of three shards in place of one. With one shard, it has three entries in the same messages.

**What remains.** No chain is cut while two of those shards have no quorum. More copies would only move that limit: a raise and a later check must share an owner,
so some set of lost shards always stops one of them. A chain that is dated ahead still waits until the network time is 1.5 s past it, because an earlier raise would fail the checks of all punctual attempts.

**Tests.** In `AppendFloorScenarioTest`, `chainIsCutWhileOneFloorShardIsUnavailable` and `appendKeepsWaitingUntilMajorityOfCopiesIsRaised` cover the fix. `chainIsCutWhileFloorIsUnavailable` is expected to fail.
