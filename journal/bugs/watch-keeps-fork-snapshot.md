# A watch kept a fork's snapshot after the fork had stopped

Found in the review of [the fix for a fork's locks](fork-locks-commit-on-chosen-chain.md), and reproduced in the simulator.

**Symptom.** A watch delivers a record of a [fork](fork-deletes-commits.md). After the partition it delivers nothing, although the network has another value.

**Cause.** A watch read again only when an owner reported a later commit timestamp. The network's record was older than the fork's.

One snapshot does not mix the two chains of a shard. It is an `OrderedRead`, which repeats if a cached route contradicts the origin of any key.

**Fix.** The watch keeps the origin of each key, and reads again once a cached route contradicts one. The network's version may be lower than the fork's.

**Cost.** One more read and subscription at the first handoff after a resumption.

The gateway needed [a fix of its own](gateway-watch-keeps-fork-value.md).

**Tests.** `ForkedReadScenarioTest.watchReplacesSnapshotOfFork`, its mutation, and `watchAboveValueLimitReportsChangeOfChain`.
