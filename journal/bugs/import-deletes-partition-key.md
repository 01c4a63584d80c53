# An import deleted a record whose key is a partition's name

Found by an independent, model-run test of the operator's tools.

**Symptom.** After the restore of a chain, `ledger/ada/~/` read as deleted, or kept the value of the base. The imports exited with 0.

**Cause.** An import looks for an [orphan tombstone](orphan-tombstones.md) at the key's position in the other layout. A partition's name, and 1 in 2^24 other keys with `/~/`, have one position in both.
The record was then its own orphan: its version counted twice, and the orphan's retirement deleted it.

**Fix.** Such a key has no orphan. It costs nothing. A record that 0.3.0 has deleted in this way has the version 2^62 + 2^60 + 2^59 + 1, and `import --overwrite` of its line restores the value.

**Test.** `ImportExportTest#replacesRecordWhosePositionIsEqualInBothLayouts`.
