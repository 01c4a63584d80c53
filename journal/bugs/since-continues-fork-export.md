# `export --since` continued the export of a fork

**Found by** a review of the fix for [exports that mixed chains](export-mixes-chains.md). Reproduced in the simulator.

**How it showed.** A client exported a [fork](fork-deletes-commits.md). An increment in the network accepted that export as its base, and omitted the network's older commits.

**Cause.** An export's summary did not name its chain.

**Fix.** The summary lists the origin of each pin: shard, epoch, branch, and whether an owner had resumed its role. `ExportBase` refuses an increment unless
each of its pins descends from every origin that it overlaps. A partial increment passes on its base's origins for the shards that it lacks.
The origins follow the [restore IDs](since-chain-crosses-restore.md) in the `network` field, so the file format and `ExportSummary` keep their fields.
An export of an earlier release lists none, and is refused.

At first, resumed owners served before they had a branch of their own, and their export passed if the network had resumed the same epoch within 10 s (`since-accepts-fork-export`).
They now only elect their successor, so every export names a branch. `refusesChangesSinceExportOfConcurrentResumption` forces that case, and it passed with no further change.

**Cost.** By the encoding, 8 to 35 characters for each shard in the last line. `network` now differs between exports of one network.

**Tests.** `ForkedReadScenarioTest.incrementalExportDoesNotContinueExportOfFork`, `ExportChainScenarioTest`, and three mutations.

## The same for an expected version

An expected version is a bare number, which an application may store or pass to another client. The network gets the same request whether version 2
was read there or on a fork, so no check of that request can refuse only the second. The two chains would have to use different numbers.
A fork cannot tell itself from a network after a power cut, so the versions of every record would have to jump after each restart of a majority, to a range that no other chain uses.
Resumed owners share no such name before their first handoff, and the ranges would soon pass 2^53, where TypeScript's versions change their type. This was rejected on paper.
`ForkedReadScenarioTest.versionFromForkIsNoExpectedVersionInNetwork` is expected to fail.
