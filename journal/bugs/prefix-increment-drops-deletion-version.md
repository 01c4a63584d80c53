# A repeated import of an increment under a prefix deleted a later commit

Found by an independent, model-run test.

**How it showed.** A key is created and deleted between a `--prefix` export and its increment. The target imports both and writes the key, which gets version 1 although the source had 2. Importing the increment again with `--overwrite-older` deleted it.

**Cause.** A deletion has only its key's hash. Without a record of that key it may be outside the prefix, so the first import stored nothing.

**Fix.** Such a deletion leaves an internal marker, named after its source network, prefix, hash and version (`DeletionMarkers`). `--overwrite-older` skips a marked deletion and names the key.

**A wrong first version** put the marker at a position of its own, and a model-run tester showed that it outlived its key's shard (`marker-keeps-deleted-record`). After `recover --create-empty`,
an import of the base and an increment left 8 of 40 deleted records live. A marker now has the position in its hashed key (`DeletionMarkersTest`). For a key with `/~/` from the other layout that is another shard, so its deletion can still be skipped and named after such a loss.

| Rejected on paper | Why |
|---|---|
| A tombstone for every deletion, so that the later commit gets version 3 | A key outside the prefix would no longer be new: an expected version of 0 would fail, and another import would skip it. |
| One marker for each export | A second export since the same base lists the deletion again. |
| A marker without the prefix | An increment of `hold/` would suppress the same deletion in the increment of `item/`. |

**Cost.** One tombstone for each unmatched deletion, as an increment without a prefix has, and one read for each 64 deletions. If an increment is imported before its base and again after it, its deletions are skipped and named.
The key's versions still start at 1. An import by an earlier release has left no marker.

**Exported copies.** At first no export had the markers, so in a copy of the target a repeated increment still deleted the later commit. A marker's hash now ends with a constant (`MarkerKeys`), which tells it
from a retired orphan, and exports list it as a deletion. That needs no new format version: any release imports the line as a tombstone that no key has. An export under a prefix has no deletions,
so it adds only the markers at the positions of its live records. Those of keys with `/~/` from the other layout have another position, and only an export without a prefix has them.
An import [ignores a marker](exported-marker-skips-deletion.md) whose key has another network's record.

**Tests.** `ImportExportTest#repeatedIncrementOfPrefixKeepsLaterCommit`, `repeatedIncrementOfPrefixKeepsLaterCommitInExportedCopyOfTarget` and `deletionThatAnotherPrefixHasIgnoredAppliesUnderItsOwn`, each with a mutation.
