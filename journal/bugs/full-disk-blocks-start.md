# A node cannot start on a full disk

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** On a full file system, a cleanly closed store fails to open with `SQLITE_IOERR_SHMSIZE`. A running node cannot free space there either.

**Cause.** SQLite has to create the index of its WAL, and deletions need the redo log and a checkpoint.

**Fix to try.** Keep a reserve file, and delete it when the disk is full.

**Test.** `StoreProcessTest#storeOpensOnFullFileSystem` is expected to fail. It is skipped where the test cannot mount a tmpfs.
