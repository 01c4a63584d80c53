# No chain of appends is cut while the floor's shard has no quorum

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** An append waits for every earlier append of its chain, also on healthy shards, while the [floor](../append-floor.md) is unavailable. The same holds while the chain's timestamps are far ahead of the network time.

**Cause.** The network has one floor, in one shard.

**Fix to try.** Keep a floor in each of several shards.

**Test.** `AppendFloorScenarioTest#chainIsCutWhileFloorIsUnavailable` is expected to fail.
