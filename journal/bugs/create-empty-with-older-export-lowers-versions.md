# An older export lowered versions after repeated `--create-empty`

**Fixed.** Found by an independent, model-run test on real processes, in 2 of 2 runs with correct clocks. It is what remained of [repeated-create-empty-lowers-versions](repeated-create-empty-lowers-versions.md).

**How it showed.** Three times, a shard loses every copy, all nodes restart, and `recover --create-empty` and an import follow. The third import is of the first export.
A version fell from 64700258713606 to 32350172872705.

**Cause.** After the restart no node knows the lost route, so the empty shard lists no earlier floor. The second import added its floor to versions that included the first one, which put them
a year ahead of the clock. The third floor is the clock, and the first export has no version that shows the lead.

**Fix.** An export states each shard's floors in its field `network`. An import of this generation's export adds those below a shard's floor to its route, in the handoff that raises the import watermark.
A line then keeps only its distance from its floor. That also covers the export of a history that the restore of an older backup has lost.

| Option | Verdict |
|---|---|
| A new field or `format_version` | Rejected. Release 0.3.0 refuses a later version, and takes an unknown part of `network` for a restore ID, which has no effect. |
| Subtract the floor in the importer alone | Rejected. A selection from the same export has no floors, so its lines would replace later commits. |
| Add no floor between two listed ones | Built first. A model-run test imported an older and then the latest export, whose versions led the clock by the time between two revivals, and fell at the next one. |

**Cost.** About 20 bytes in an export for each revived shard, and 9 for each earlier floor.

**Left.** Lines without floors still get the sum, if they are the first to be imported: a selection, an export of 0.3.0, or one from before an adoption or a restore. Later lines keep that sum, so that their order holds. If the route then listed a lower floor, that holds within 65,536 versions of the record; a later line is otherwise skipped and named.
That, and a version above the new floor, are imported versions ahead of the clock; see [restore-lowers-versions](restore-lowers-versions.md).
The floors change nothing for [restored-chain-skips-high-version](restored-chain-skips-high-version.md), whose lines are outside an export or from a network without floors.

**Tests.** `EmptyShardImportTest` and `VersionFloorsTest`, with three mutations. `VersionFloorsTest#olderExportRaisesVersionAfterImportOfLinesWithoutFloors` is expected to fail.
