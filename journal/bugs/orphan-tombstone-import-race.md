# An import counted an orphan tombstone twice

Found by reading; [orphan tombstones](orphan-tombstones.md) listed it as a limit. Reproduced with a snapshot during an import.

**Symptom.** A snapshot had an imported record at version 3 beside its orphan at version 2. An export then has version 5, and after an interruption the key's next line, with version 4, is skipped.

**Cause.** The write and the orphan's retirement were two transactions, because a request may not name a key and its hashed key of any layout.

**Fix.** They are one transaction. The importer checks a request against its network's layout only, in which the two keys are different rows.

**Cost.** A batch with orphans is halved if it exceeds 64 records. It saves one read and one commit. Not measured.

**Left.** A read still shows a key as never written if only its orphan exists. The hash does not reveal the key's position, so only a second read of every absent key with `/~/` could find it.

No new export format can close that. The source has erased the key, and an unpartitioned one has never computed its partition, so no line can state the position.
Two sources, one that deleted `a/~/x` and one that deleted a plain key, differ only in a hash. Refusing both would refuse every export of 0.2.0 that has a deletion. `init --restore` avoids the case.

**An attempt that failed.** The second read was built for snapshots and requests: the client added the orphan's version to each read, and subtracted it from each expected version. `readShowsVersionOfImportedDeletion` then passed.
But a member may read no hashed key, because no owner can check its rights to one. One record had version 3 for an administrator and version 1 for a member (`memberAndAdministratorShareVersionsOfKeyWithOrphan`), which is worse than the bug.

Left to try, and not built: before an owner answers for a never written key with `/~/`, it reads the orphan and commits its version into the key's row. An export does not tell which deletions are orphans,
so that would delay each such first use in every network that has imported a deletion, and make it depend on a second shard.

No value is wrong, and imports and exports have the right version. In a restored network the key reads with the floor as its version, which is above the deletion's.

**After an interruption of 0.3.0** between the two transactions, one import with both the record and its later deletion skipped the deletion. It selected only the last line, so nothing retired the orphan.
A superseded line now retires the orphan that its row includes, for one more read of each 64 such lines with `/~/` (`PartitionUpgradeTest#singleImportDeletesRecordAfterInterruption`, with a mutation).

**Tests.** `OrphanTombstoneExportTest#noSnapshotHasImportedRecordBesideItsOrphan` and `importReplacesOrphansOfFullBatches`. `readShowsVersionOfImportedDeletion` is expected to fail.
