# deleted-lock-admits-second-node

**Found by** an independent, model-run test of the fixes to storage.

**How it showed.** After `rm DIR/lock`, a second node started on the directory of a running one. Two rivals both
committed, and one was lost.

**Cause.** The holder checked its record through its open descriptor, which still named the deleted file.

**Fix.** It also compares the file at the path with the one that it locked, and stops if they differ.

**Cost.** One `stat` for each check; not measured. A node stops if its lock file is deleted, even with no second
process.

**Test.** `DirectoryLockTest.detectsThatItsLockFileWasDeleted`.
