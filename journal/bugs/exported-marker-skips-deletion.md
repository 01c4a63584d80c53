# An imported marker kept a deleted record

Found by an independent, model-run test. It was a regression of [exporting the markers](prefix-increment-drops-deletion-version.md), and in no release.

**How it showed.** Two networks import the changes under one prefix of a source. The first lacks a deleted key, and stores a marker. The second has the key, imports an export of the first,
and then the increment with `--overwrite-older`. It kept the record at version 1, and named the deletion at version 2 as skipped.

**Cause.** A marker states that any record of its key is later than the deletion. The import wrote it into a store where that was false.

**Fix.** The scan that matches an import's deletions also finds the live records at the positions of its markers. A marker is ignored if such a record's value is not in the input's lines from a network with markers (`MarkerFilter`).

| Rejected on paper | Why |
|---|---|
| Ignore a marker if the store had its key before the import | Markers follow the records, so the second run of an interrupted import would ignore them. |
| Import only the markers of the input's live records | A repeated increment would delete a later commit in the copy. |
| Read the input again after a scan | A second iterator invalidates the first, which is unfinished if the import needs several scans. |

**Cost.** An input with markers is read once more, and needs 8 more bytes of heap for each record. It was not measured.

**Limits,** by reading. A base that is imported after the marker counts as later, as it does after the increment itself; the deletion is then skipped and named.

**Tests.** `ImportExportTest#importedMarkerDoesNotSuppressDeletionOfEarlierRecord` and `repeatedIncrementOfPrefixKeepsLaterCommitInExportedCopyOfTarget`, each with a mutation.
