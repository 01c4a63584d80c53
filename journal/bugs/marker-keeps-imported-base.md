# A marker kept the record of a base that is imported after its increment

Found by an independent, model-run test on real processes.

**How it showed.** An increment under a prefix is imported, then its base, and then the increment again, each with `--overwrite-older`. The records that the increment deletes stay, and are named as skipped.

**Cause.** The first import leaves a [marker](prefix-increment-drops-deletion-version.md), which keeps the deletion from replacing a later commit. The base's record looks like such a commit.

**Fix.** An import of one network's exports under a prefix scans the store for markers. A record at the position of one gets a second marker in the same transaction, named after its key, network,
version and value (`ImportedRecordMarkers`). A marked deletion applies to a record that has such a marker of the deletion's network.
Retiring the first marker was rejected on paper: the repeated increment would then delete a commit that follows the base.

**Cost.** One scan of the store for each such import, one tombstone for each such record, and one read for each marked deletion of a live record. It was not measured.

**Limits,** by reading. The deletion is still skipped and named if the base has no prefix, shares its input with another network's export, or got another version from a floor. `--overwrite` applies it.

**Tests.** `ImportExportTest#incrementDeletesRecordOfBaseThatWasImportedAfterIt` and `repeatedIncrementKeepsLaterCommitIfBaseWasImportedAfterIt`, each with a mutation.
