# Store format 2

## Problem

Format 1 kept one SQLite row for each entry, with a checksum in the row.

- A flipped bit in a stored key hid the row, and the owner answered "never written". The digest that
  covers missing rows was checked only at a start.
- A node whose `store/` was deleted went on acknowledging, through its open descriptors.
- Deleted values stayed in free pages, in both WAL files and in the redo log. An idle store never made
  a checkpoint.
- An outcome took 117 bytes or more, and one bad bit set the whole store aside.

## Options

| Need | With one row for each entry | With blocks in fixed pages |
|---|---|---|
| Verified absence | Key hashes in memory: 8 bytes for each of up to 12 million rows, and blind to a reverted page. A link to the next key doubles the writes and is blind too. | One checksum and one key for each page |
| Erasure | `secure_delete` left fragments after a mass deletion. `VACUUM` took 0.2 to 0.4 s at 9 MB, so by extrapolation 10 to 20 s of each minute at 450 MB. | Overwrite in place |
| Bytes an outcome | 49.5 or more | 37.6 in a prototype |
| Extent of damage | Unknown, as a missing row has no key | The block's range |

The figures come from prototypes before this design; the other entries are reasoned. Blocks for
outcomes alone would have needed a second write path and solved one need of four. All tables use them.

SQLite remains for atomic checkpoints and for Android. Each page is a row that fills one leaf and is
never deleted, so SQLite never rebalances user data, which is what leaves fragments.

## Details that mattered

- **Checksums live apart from the pages.** With a checksum in each page and a sum over all, one damaged
  page makes the sum unverifiable, and a second page that is stale but intact would be trusted.
- **Reads during a checkpoint.** Copy-on-write would double a small store and delay erasure by one
  checkpoint. Instead the checkpoint publishes its index before it commits, and a read that fails its
  checksum tries that index. The overlay hides every key on which the two differ.
- **Fill.** Random inserts leave split blocks about 70% full, which would be 53 bytes an outcome.
  Adjacent changed blocks are packed together, and each checkpoint repacks up to 256 cold ones.
- **One table for each block.** Otherwise the first block of records also holds the roles, and its loss
  would cost the votes.
- **The redo log is a plain file**, because deleting a file is the simplest erasure. It also allows
  preallocation and `fdatasync`. Only the last batch can be torn, so a valid header after an invalid
  batch proves damage without the `sequence` file.
- **An export's pinned rows** must outlive a deletion. They are encrypted with a key in memory.
- **A quarantined store** cannot be edited. It is deleted once the node is an active owner again.

## Repairing a lost range

An owner that has lost a row may have voted on its last commit, whose quorum then has only
`quorum - 1` other members. Any `quorum` other owners include one of them. A restarted node already
merges from its co-owners before it resumes, so the rule became a condition on that merge: each lost
region must come from a majority that has it intact. Serving the rest of the shard meanwhile was
rejected, because every read, vote, export and copy would have to check the lost regions. The price:
a single-node network, or three owners with one damaged and one gone, waits for `recover`.

Lost locks, registers and roles cannot be repaired that way, since a forgotten promise may still be
counted. Such a store is treated as rolled back. The first version of `Repair.tla` let any row be
repaired, and TLC lost a commit in four steps; that version is the weakening `RepairLostLock`.

## Malformed messages

A handler's `IllegalArgumentException` can be the sender's defect or ours. Restarting on it would let
one bad message stop all owners of a shard at once. It is now a warning with its stack trace, in the
log and in the status.

## Measurements

300,000 outcomes written in time order, 250 for each checkpoint, 6,000 in each period, with
fingerprints: **38.8 bytes** of `rows.db` each.

On one real node after 60,000 commits of 2 to 8 keys, `rows.db` had 149 bytes an outcome in 0.1.0 and
**38.7** now. A store of 1,500,000 records went from 730 MiB, redo log included, to 494.

`StorageBenchmark`, 35,000 rows, C1, a heap of 1 GB, three alternating runs:

| Load | Format | CPU a booking, us | Disk KB a booking |
|---|---|---|---|
| 150/s, 1 key | 1 | 946, 910, 915 | 9.8 |
| | 2 | 812, 835, 817 | 8.1 |
| 3,000/s, 6 keys | 1 | 203, 203, 211 | 10.4 |
| | 2 | 218, 245, 222 | 8.3 |

So the store costs 11% less at a node's usual load and 11% more at a high one. The overlay's cap fell
from 64 to 16 MiB and the read cache with it, which is the suspected cause and was not isolated. With
2,000,000 rows and uniform keys at 3,000/s, format 1 took 341 us and 22 KB, and format 2 479 us and
43 KB, in one run each and the second on busier cores.

The first run wrote 70 KB a booking. Preallocating 256 KiB with one write apparently made Linux cache a
large folio, which each sync dirtied whole; writing the zeros 4 KiB at a time gave 8 KB.

Of 1,000 flipped bytes in `rows.db`, mostly aimed at headers and the schema, 536 lost nothing, 325 lost
ranges and 139 the store. Of 1,000 in the redo log, 993 counted as a rollback and 7 lost nothing. None gave wrong data.

The write-through baseline of [storage.md](storage.md) was removed with format 1; it is in release 0.1.0.
