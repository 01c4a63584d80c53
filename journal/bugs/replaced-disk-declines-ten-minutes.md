# A node with a replaced disk can decline all shards for 10 minutes

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** In a network of 7 or more nodes, a node with an empty disk is offered a shard that takes over 80% of its disk limit. If that offer is not marked as a repair, it refuses, and then declines every shard for 10 minutes.

**Cause.** `CopyManager` adds [a margin of 25%](replaced-disk-refuses-shard.md) to a copy that is no repair, and the offer can precede the detection of the failure.

**Fix to try.** Accept a repair while shards are declined for the margin alone.

**Test.** None. In a scenario with 7 owners the shard was refilled, and no test forces the other order.
