# A second process can open the store of a paused holder in another container

**Found by** a review of the [directory lock's](../directory-lock.md) design.

**How it showed.** An application that embedded a single node read the file `lock`, as a backup does, and was paused
at once. A node in another PID and network namespace got the lock and committed a write. After the pause the
first node served the old value and committed a write of its own, and the second node's commit was gone.

**Cause.** POSIX drops a lock when its process closes any descriptor of the file. A contender that cannot
inspect the holder relies on the renewal, which a paused holder does not make.

**Fix of the wrong answers.** Each holder writes a random line into `lock` before it opens the store. A node checks that line
between the arrival of each message and its handling, before each disk operation, and between each sync and its acknowledgement. If the line has changed,
it stops for good. The new holder therefore has every batch that the old one acknowledged. In the same run, the first node
now answered nothing and the commit stayed.

**Cost.** A check for each message took 5% of a saturated node, so messages that arrive together share one.

**Fix of the lock.** The second process still got the lock, and a disk operation that had begun before the pause could damage its store.
On Linux a node therefore also takes `flock` on the directory, through JNA (`DescriptorLock`). It belongs to one descriptor, so no read releases
it. A contender tries it before it writes its line, so the paused holder continues.

**Cost.** A dependency of `quorate-node` with a second native library, which is extracted and deleted like SQLite's. Its loading time was not measured.

| Other lock that a read cannot drop | Why not (on paper) |
|---|---|
| A Unix socket in the directory | It stays after a kill, and fails backups that copy each file |
| Refusing while the holder cannot be inspected | Every container that is killed would need an operator |

**Android.** `AndroidSqliteEngine` binds an abstract Unix socket that is named after the directory's device and inode. It has run only
against a Robolectric shadow of `LocalSocket`, never on a device.

**The outbox** has only the POSIX lock, and needs no more. Each ID is one file that appears by an atomic rename, so two clients lose no
entry (`TransactionOutboxTest`). If the second deletes the first one's temporary file, that call fails before it uses its ID.

**Still open.** A custom `SqliteEngine` that adds no lock, and on Android a process in another network namespace. With only the POSIX lock, a holder
that has read the file and is paused leaves the same kernel state and files as one that was killed, and the second must be replaceable.

**Tests.** `DescriptorLockTest`, `LockTakeoverTest` and `StoreFencingTest`. For the POSIX lock alone,
`DirectoryLockTest.staysLockedByPausedHolderInAnotherPidNamespace` is expected to fail. It blocks the holder's renewals and names another namespace in the file.

**Open conditions.** An app embeds a node with its own `SqliteEngine`, reads the node's `lock` file, and is paused within a second. A process in another container can then open the data directory, and a write that the app had begun can damage it.
