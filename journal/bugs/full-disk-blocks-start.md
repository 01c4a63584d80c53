# A node could not start on a full disk

**Fixed.** Found by a model-run reading of the docs and the journal.

**How it showed.** On a full file system, a cleanly closed store failed to open with `SQLITE_IOERR_SHMSIZE`.

**Cause.** A start extracts two native libraries, and SQLite has to create the index of its WAL.

**Fix.** The data directory has two reserve files of 2 MiB. A start that finds less than 2 MiB free deletes one, and a later one restores it.
The first fix truncated one file of 4 MiB, which [frees nothing on Btrfs](../library-assumptions.md#a-review-of-fff348e9).

**Cost.** 4 MiB for each node, also in its backups.

**Limits.** Another program can take the released space, so the reserve covers two starts. Only a start that finds free space refills it; a running node does not. A directory gets it at its first start after the upgrade.
A running node releases nothing: its own growth would use the space up, and deletions do not shrink `rows.db`.

**Test.** `StoreProcessTest#storeOpensOnFullFileSystem`. It is skipped where the test cannot mount a tmpfs.
