# An import without a route might lose its versions (ruled out)

A lead from an independent, model-run test of imports, by reading.

**Suspicion.** An import skips its read while all keys are new, and then takes floor 0 for a shard whose route it has not cached. A line would get the floor plus 1 as its version.

**Result.** Such a batch expects version 0, which is always a vote and never a read lock. The owners then raise the requested version themselves (`LockService.applyVersionFloor`).
An import of 8,192 records with version 7 was paused after 2,048 for a revival of its real node. Every later batch skipped its read with the old route, and every record had the floor plus 7. No map deeper than 8 levels was run.

**Test.** `VersionFloorScenarioTest#ownersRaiseMinVersionOfKeyThatIsExpectedToBeNew`, with a mutation.
