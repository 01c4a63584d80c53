# A repeated `--create-empty` lowered versions

**Fixed.** Found by an independent, model-run test on real processes. It is a case of [restore-lowers-versions](restore-lowers-versions.md) with correct clocks.

**How it showed.** A revived shard twice loses every copy, and each time gets `recover --create-empty` and the import of a fresh export. After the last import a version is lower than one that a client has read, and that client's stale `expect` commits.

**Cause.** An empty shard had no earlier floors, so the import added the new floor to versions that included the old one. The sum was a year ahead of the clock, and so of the next floor. An import took a version above the floor for one that was already raised.

**Fix.** An empty shard takes the floors of its lost route, if a node knows that. And a version above the floor gets the floor added if every export in the input is this network's own, and precedes the revival.

**Cost.** If the versions are a source's times in microseconds, its later lines are then [skipped and named](restored-chain-skips-high-version.md) until they pass the added floor.
Without a known route, the shard [takes the floors from the export](create-empty-with-older-export-lowers-versions.md).

**Tests.** `RecoveryCommandsTest#importIntoEmptyShardPassesLostVersionsThatAreAheadOfClock`, `EmptyShardScenarioTest#secondEmptyShardListsFloorOfFirst` and `VersionFloorsTest`.
