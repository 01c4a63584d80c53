# A failed write-back in a partly blocked checkpoint reverted a page

**Found by** a review of SQLite's source; see [library assumptions](../library-assumptions.md).

**How it showed.** Only in the test below: after a kill, a blocked checkpoint and a failed write-back, the store had
lost the rows of the killed process's last checkpoint.

**Cause.** If a reader's snapshot lies between two transactions of the WAL, SQLite copies the earlier one to the
database, and records it as copied without a sync. After a failed write-back it copies only the later one. The WAL
held two transactions at the first checkpoint after a kill, a creation or an upgrade.

**Fix.** `RowTable.writeEntries` empties the WAL before its transaction. A reader then blocks all of the copy or
none, and SQLite records a complete copy only after its sync. Turning off the automatic checkpoints would not do,
because an explicit one that is blocked also copies a part.

**Cost.** One statement for each checkpoint; not measured.

**Test.** `WriteBackFailureTest` runs real SQLite with a reader that blocks the checkpoint, and then undoes that
checkpoint's unsynced writes to `rows.db`. A device that really fails was not tried.
