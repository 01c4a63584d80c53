# A delegate wrote to a shard that awaited its import

Found by a model-run tester. Members appended during `recover --create-empty`, and 4 of 477 calls committed on the empty shard. The import then skipped those keys, so their backed-up values were lost.

A closed shard admitted every request of its own owners, for their repairs. Such a node gave out no ticket, but a delegation that was already running passed once its node had become an owner.
Owners now lock no record there. `EmptyShardScenarioTest` failed before that.

Such nodes therefore give out tickets again. Without them, a closed shard that had grown onto every node stopped the members of all other shards.
