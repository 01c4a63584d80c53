# One unreadable sector of the redo log made every start fail

**Found by** an independent, model-run test. **Fixed.**

**How it showed.** One sector of `redo-N.log` returned `EIO`. Each start exited with "Input/output error", and named no file, although co-owners could repair the store.

**Cause.** Only read errors of `rows.db` counted as damage. The log, the WAL, `marker` and `sequence` passed theirs on.

**Fix.** A start truncates each of those files at its first bad sector, once [five passes](transient-read-error-discards-store.md) agree on it. The existing checks then
find the loss. An unreadable header of `rows.db` sets the store aside in the same way. Other errors name their file.

**An attempt that failed.** Overwriting the sector with zeros. That relies on the drive to remap it, and the tester's sector stayed unreadable.

**Cost.** Every start reads those files once more. Not measured.

**Tests.** `ReadErrorTest.badSectorOfSmallFileIsDamage` and `badSectorOfSchemaIsCorruption`.
