# Assumptions about libraries and the operating system

## Problem

The simulator replaces the disk, the socket and the random source, so it cannot show that the code
has misread one of them. Each assumption was therefore compared with a primary source, and tried
where that was possible. The experiments ran on OpenJDK 17.0.15 and Linux 7.3.

Sources: the Linux pages fsync(2), fcntl(2), socket(7) and udp(7); the Javadoc in the sources of JDK
25; `wal.c`, `main.c` and `pragma.c` of SQLite 3.54.0; the sources of sqlite-jdbc 3.54.1.0;
`ChaCha20Poly1305.java` in Bouncy Castle's repository (not the exact release); the security
considerations of RFC 7539; and the abstract of Rebello et al., "Can Applications Recover from fsync
Failures?" (2020).

## Syncs

| Assumption | Source | Verdict |
|---|---|---|
| A created or renamed file is durable once it and its directory are synced | fsync(2) | Holds. `DurableFiles` syncs both, and the store syncs its directory at every start. |
| `FileChannel.force` on a new channel syncs what another one wrote | Javadoc: only this channel's writes are guaranteed. fsync(2): all data of the file, but an error goes to the descriptors that were open. | **Not guaranteed. Fixed** for the export and the WAL, which now sync the descriptor that wrote. Directories still rely on Linux. |
| With `synchronous=FULL`, a commit returns after its WAL frames are synced | `wal.c`, strace | Holds: one `fsync` for each commit. |
| A commit may be retried after a failed sync | Rebello et al.: ext4, XFS and Btrfs mark the pages clean. `wal.c`: frames enter the index only after the sync. | Holds, because the retry writes the frames again. See below. |
| A batch of the redo log may be retried after a failed sync | The same | Holds, by reading the code: `RedoFile` writes the batch again at the same offset before each sync. An acknowledgement waits for this log; SQLite commits only the checkpoints. |
| A sync at start makes a killed process's commits durable | The same | **Wrong after a failed sync. Fixed.** See below. |
| A failed copy from the WAL to the database is repeated | `wal.c`, `main.c` | **Wrong for a partly blocked copy. Fixed.** See below. |
| `getErrorCode` is the primary result code, so `SQLITE_CORRUPT_INDEX` counts as corruption | `SQLiteException` | Holds: it masks the low byte. |
| With constant SQL, `SQLITE_ERROR` means a damaged schema | It is the code of any failure without a more specific one, such as `COMMIT` outside a transaction | **Wrong. Fixed:** only the messages of a missing table or column, or of an unknown file format, count as damage. Each of 1,851 bit flips in the header and the schema was still reported as damage or harmless. No run of the product has shown another such error. |
| `PRAGMA synchronous` reaches the pooled connection that commits on Android | `AndroidSqliteEngineTest` | Covered by that test under Robolectric; never run on a device. |
| A blocking client call defers an interrupt | Javadoc of `InterruptibleChannel` | **Wrong. Fixed.** An interrupt closed the outbox file's channel and failed the call. A worker now writes the file. |

### A failed sync

With `strace -e inject=fsync:error=EIO:when=1..3` on the WAL of a node with store format 1, the node wrote the same
frame at the same offset four times, logged the failure and the recovery, and the commit succeeded.
Injection only changes the result of the call. A device that really fails was not tried.

If the process is killed between the failure and the retry, the frames are in the page cache, clean,
and not on disk. The next process recovered them, synced nothing because nothing was dirty, and
appended to them. A power loss would then have cut the WAL at the hole, with every later commit.

| Option | Result |
|---|---|
| `wal_checkpoint(TRUNCATE)` at start | Closes the hole, but may grow the database, which fails on a full disk. Not built. |
| `wal_checkpoint(PASSIVE)` at start | Until the next write, a power loss replays a prefix of the WAL over newer pages. Not built. |
| Write the WAL's bytes again in place, then sync, before SQLite opens it | Chosen. It costs one pass over the file, and only after an unclean stop. The redo log is rewritten in the same way before it is replayed. |

When a reader blocks part of a checkpoint, SQLite copies the other pages, records
them as copied and does not sync. If their write-back fails, the next checkpoint's sync reports it,
the automatic checkpoint discards that error, and only later frames are copied again. Only `rows.db`
has a concurrent reader. The store therefore [keeps one transaction in the WAL](bugs/checkpoint-write-back.md).

## File locks

| Assumption | Source | Verdict |
|---|---|---|
| Closing any descriptor of a file drops the process's locks on it | fcntl(2), Javadoc of `FileLock` | We respected it, but an application's backup did not: see [directory-lock.md](directory-lock.md). Also, the store reads a database's header before SQLite opens it. |
| The WAL file may be opened beside SQLite | `wal.c` | Holds: the locks are on the database and the `-shm` file. |

## Sockets

| Assumption | Source | Verdict |
|---|---|---|
| The kernel may grant less than the requested 4 MiB | socket(7); a request for 64 MiB got `rmem_max` | Holds, **silently**. The manual now says so. |
| An oversized datagram is truncated without an error | Javadoc of `DatagramChannel` | Handled: the buffer is one byte longer than the limit. |
| A full send buffer makes `send` return 0 | The same | Handled: it counts as a lost datagram. |
| An ICMP error from a dead peer does not disturb the socket | udp(7) says that errors reach unconnected sockets too | Holds: three sends to a closed loopback port, each followed by a receive, gave no error. One would be counted, and cost one datagram. |

Datagrams that an unread loopback socket held, one run each:

| `SO_RCVBUF` | 200 bytes | 1,200 bytes |
|---|---|---|
| 212,992 | 332 | 184 |
| 4,194,304 | 6,553 | 3,640 |

## Port mapping

| Assumption | Source | Verdict |
|---|---|---|
| A UPnP router grants a lease of 600 s | Error 725 of the IGD service means that it grants only permanent ones | **Wrong. Fixed** by `PermanentLeaseMapper`, against a mock router. |
| portmapper 2.0.6 can ask for a permanent lease | Its source, and a run | Wrong. Narrowing its lease range to 0 sent the right request, but it then threw on its own result, and could not remove the mapping. |

## Jetty

| Assumption | Source | Verdict |
|---|---|---|
| `HttpConnection` may be extended | It is in the package `server.internal` | **Wrong. Fixed:** the [header limits](bugs/http-header-memory.md) use public classes, such as `ServerConnector`, `SocketChannelEndPoint` and `HttpParser`. |

## Cipher

| Assumption | Source | Verdict |
|---|---|---|
| No nonce repeats under one key | RFC 7539, section 4: a repeat reveals the XOR of the plaintexts and reuses the Poly1305 key | **Holds only with high probability.** See below. |
| The sequence number never wraps | `ConnectionTable`, `Header` | Holds: a session starts below 2^30 and is replaced at 1.5 x 2^30, and a negative number is rejected. |
| One key may serve both directions | `DatagramReader` | Holds. A reflected long header fails the membership tag, which covers the receiver's key, and a short one names the other side's connection ID. |
| A cipher object is reusable after a failed tag | `ChaCha20Poly1305.init` | Holds: `init` resets all state. |
| No plaintext is used before its tag is verified | `processBytes` emits plaintext early | Holds: `DatagramCipher` returns it only after `doFinal`. |

The RFC recommends a counter. Quorate's pair key is static, and its nonce was 64 random bits for each
connection, followed by a counter from 0. Two of `n` connections between one pair of keys collided
with a probability of about `n^2 / 2^65`. The risk adds up over pairs. As a calculation: 2 million pairs of nodes that each reconnect
100,000 times a year have a collision somewhere in the first year with a probability of 5e-4, and
that grows with the square of the years. It would expose two sessions of one pair. A client has a
new key at each start. Deriving a key for each session from a longer ID would remove the risk, at
the cost of a longer header and a new wire format version. Instead the counter now starts at a random
number, which costs no byte. Only short sessions can be that frequent, and for them it adds 20 bits:
the figure above becomes 5e-10.

## Format versions

Every stored format and the datagram have a version number; see [upgrading](../docs/upgrading.md#format-versions). A member's datagram of
another version is answered with the local version, under the membership tag, so outsiders get no answer.

`StoreFixtureTest` passed with the wall clock 3 years back and 30 years ahead (`faketime`). It failed,
as it should, when the key prefix of the locks or of the registers was changed. `ArchitectureTest`
failed when a client class named `QuorateNode`, and when a DHT class called `System.nanoTime`.

## A review of fff348e9

An independent, model-run review found these. Each named test failed before its fix.

| Assumption | What is true | Change | Test |
|---|---|---|---|
| Closing a silent HTTP/2 connection ends it | Without `SO_LINGER`, the JDK's TLS socket waits for the lock of a blocked upload, and OkHttp keeps using the connection | A linger time of 0 before the close | `DeploymentTest#replacesHttp2ConnectionWithBlockedUpload` |
| Truncating the reserve frees blocks | Btrfs frees only whole extents | One file for each start, which is deleted whole | `StoreProcessTest#storeOpensOnFullBtrfs`, on a real image |
| The node may use the blocks that it frees | On ext4, not until the free blocks exceed root's reservation | The node still cannot start. The error and the manual name the cause | `StoreProcessTest#errorNamesReservedBlocksOfFullFileSystem` |
| `FileStore.type()` reveals Btrfs | It names the overlay, or the covered one of two stacked mounts | A device without an entry in sysfs may be several. Bcachefs reports its first device, by Linux's source, so its type is still checked, and a stacked mount still hides it | `ReadErrorTest#readErrorOfVolumeWithoutSysfsEntryDiscardsNothing` |
| An undecodable argument has U+FFFD | On Windows the JDK's launcher converts to the ANSI code page, with `?` or a similar letter | Only documented. `GetCommandLineW` would need a parser of the command line, and no Windows was available to run it | None |
| Node.js 20.3 is enough | `process.getBuiltinModule` came with 20.16 and 22.3 | `engines` requires those | None |
| Jetty 12.1.15 cancels a pending write cleanly | At an idle timeout it can log a `NullPointerException` | Jetty 12.1.16 | None |

The two tests on disk images need root, and are skipped without it.
