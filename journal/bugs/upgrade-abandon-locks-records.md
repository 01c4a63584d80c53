# upgrade-abandon-locks-records

**Found by** an independent, model-run test of upgrades. No release had it.

**How it showed.** A network of da1d1ec was stopped under load and opened with the next code. Up to 39 locks on each
node never ended. Their keys could not be written, and `export` failed.

**Cause.** da1d1ec stored ABANDON as an empty decision. Credentials made that malformed in a message, and only the
migration from format 1 translated it. The store's format had stayed 2.

**Fix.** A register is translated when it is loaded, whichever format wrote it. The format is now 3, because the redo log
also has a new kind of entry that da1d1ec would misread. A store of format 2 needs no rebuild: opening it rewrites the
version in its checkpoint row.

**Cost.** An upgraded store no longer opens in da1d1ec.

**Tests.** `UpgradeScenarioTest.settlesAttemptWhoseAbandonIsStoredAsEmptyDecision`,
`SqliteStorageTest.raisesEarlierFormatVersionWhenItOpens`, and `StoreFixtureTest` with a store, an invite, an export and an
outbox that da1d1ec wrote.
