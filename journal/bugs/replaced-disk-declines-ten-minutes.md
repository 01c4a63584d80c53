# A node with a replaced disk can decline all shards for 10 minutes

**Fixed.** Found by a model-run reading of the docs and the journal.

**How it showed.** In a network of 7 or more nodes, a node with an empty disk is offered a shard that takes over 80% of its disk limit. If that offer is not marked as a repair, it refuses, and then declines every shard for 10 minutes.

**Cause.** `CopyManager` adds [a margin of 25%](replaced-disk-refuses-shard.md) to a copy that is no repair, and the offer can precede the detection of the failure.

**Fix.** A node that lacks only the margin refuses that offer, but stays eligible. It declines all shards only if the shard itself does not fit.

**Cost.** Such a node is offered the shard again every 20 s instead of every 10 minutes. It refuses before it copies anything.

**Test.** `RepairDelayScenarioTest#repairsOntoNodeThatHasRefusedMoveForMargin`.
