# A stale tombstone in the export of a restored network (ruled out)

A lead from an independent, model-run test of restores, by reading.

**Suspicion.** A restore imports the deletion of a key with `/~/` at its position in the old layout. Once the key is written again, an export might have both the record and that deletion.

**Result.** An export [merges the two rows](orphan-tombstones.md). `LayoutImportPropertyTest` commits to such keys in a restored network, and checks that none of its exports names a key twice. It passes.
