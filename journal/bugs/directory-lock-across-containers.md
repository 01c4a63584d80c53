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

**Custom engines.** The default of `SqliteEngine.tryLockDirectory` locked nothing, which left the bug to every engine but the two supplied ones. It now takes `flock`
on Linux, and a node that cannot take it does not start. An app with its own engine therefore needs JNA, or on Android a lock of its own.

**What is left.** Android's socket does not exclude a process in another network namespace, which an app cannot create.

**Tests.** `DescriptorLockTest`, with an engine that implements no lock, `LockTakeoverTest` and `StoreFencingTest`. The first replaces the expected failure in
`DirectoryLockTest`, which tested the POSIX lock alone; only the outbox still uses that.
