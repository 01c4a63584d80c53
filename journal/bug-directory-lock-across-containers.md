# A second process can open the store of a paused holder in another container

**Found by** a review of the [directory lock's](directory-lock.md) design.

**How it showed.** An application that embeds a node reads the file `lock`, as a backup does, and is paused
within a second. A process in another PID namespace then gets the lock.

**Cause.** POSIX drops a lock when its process closes any descriptor of the file. A contender that cannot
inspect the holder relies on the renewal, which a paused holder does not make.

**Not fixed.** Java 17 has no lock that belongs to the open file, and the linked entry has the other options.

**Test.** `DirectoryLockTest.staysLockedByPausedHolderInAnotherPidNamespace` is expected to fail. It blocks
the holder's renewals and names another namespace in the file, and starts no container. In the same namespace,
the directory stays locked.
