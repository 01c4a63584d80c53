# restore-not-recognized

**Found by** an independent, model-run test of the recognition of restored stores.

**How it showed.** A backup from da1d1ec that `rsync` or `cp` restored, and a POSIX archive that `tar` extracted on a
new ext4, passed for a restart, although docs/storage.md made no exception. With the other voter down, a read was stale.

**Cause.** The first has no record of its files. The second keeps the marker's time and gets the old inode number back.

**Fix.** The [batch file](../restored-files.md) shows the second, and the first unless the restore deletes that file. That one cannot be told from an upgrade, and is only suspect.

**Test.** `DataDirectoryTest.storeCountsAsRestoredAfterRestoreInPlace`.
