# An export had pages of a fork beside those of the chosen chain

Found in the review of [the fix for a fork's locks](fork-locks-commit-on-chosen-chain.md), and reproduced in the simulator.

**Symptom.** A client knows the network's route of one shard, and the [fork's](fork-deletes-commits.md) route of the root shard. Its export succeeds, with
that shard from the network and the rest from the fork. Each chain had written two keys in one transaction, and the export had one key from each.

**Cause.** Pins are counted outside `QuorumCall`, so no cached route was compared with their owners. Nor was a pin checked after its quorum, although the
outcomes of a page's locks come from the routes known at that time.

**Fix.** A pin has an origin. It counts only while no cached route contradicts that, which is checked at its quorum, at each page and at the end.
An export that has begun to pass pages then starts over.

**Cost.** An export that resumed owners have pinned starts over if its client learns of their first handoff. Not measured.

An increment [checks the chain of its base](since-continues-fork-export.md) too.

**Tests.** `ForkedReadScenarioTest.exportHasNoPageOfForkBesidePagesOfChosenChain`, `exportOfForkFailsOnceChosenRouteIsKnown` and their mutations.
