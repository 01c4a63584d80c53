# An older export lowers versions after repeated `--create-empty`

**Open.** Found by an independent, model-run test on real processes, in 2 of 2 runs with correct clocks. It is what remains of [repeated-create-empty-lowers-versions](repeated-create-empty-lowers-versions.md).

**How it shows.** Three times, a shard loses every copy, all nodes restart, and `recover --create-empty` and an import follow. The third import is of the first export.
A version fell from 64700258713606 to 32350172872705. A stale `expect` was still refused, because the versions differ.

**Cause,** by reading. After the restart no node knows the lost route, so the empty shard lists no earlier floor. The second import adds its floor to versions that include the first one, which puts them
a year ahead of the clock. The third floor is the clock, and the first export has no version that shows the lead.

**To avoid it,** import the latest export.

**Fix to try.** An export states each shard's floor, and an import keeps only a version's distance from it. That changes the export format, and no attempt was built.

**Test.** `VersionFloorsTest#olderExportRaisesVersionAfterEmptyShardsWithoutKnownRoute` is expected to fail. It runs the import's version function on three such routes, and starts no node.
