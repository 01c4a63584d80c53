# The store's CPU time and disk writes

## Problem

At 258b57d2 the store took about 31% of a saturated node (checkpoints 14%, the log 7%, page reads 5%,
the overlay 3%, digests 2%) and 26% of a sparse one (the log 18%). A booking with 1.3 kB of values wrote
320 kB on `loopback`. The targets were 64 kB there and 150 kB in `standard`. **Both are missed.**

## Method

Builds that differ only in `node.storage` ran as different nodes of one network of 7, under C2, on 5 cores
of a shared machine. Figures are a node's CPU time without the compilers, in ms/s, from `schedstat`
over 30 s. Equal nodes differed by 1 to 4%. No history had a violation.

*Saturated* is `loopback --scale 0.1`. *Sparse* is `standard` with 35,000 records and 70 bookings/s of
2 records. Runs C to F have validated reads, and so fewer rounds. Every "After", "Value log" and "Now"
figure includes [one sync](#one-sync), which has since been removed.

| Run | Bookings/s | Before | After | Value log |
|---|---|---|---|---|
| A: saturated; the first three changes | 332 | 512 | 468, 473 | |
| B: sparse; the first three changes | 70 | 198, 190 | 173, 173 | |
| C: saturated, `-Xms256m -Xmn128m` | 557 | 463, 460 | 408, 407 | 379, 372 |
| D: the same | 614 | 509, 493 | 449, 450, 456 | 416, 410 |
| E: saturated, the heap of 2f4442fc, on an overloaded machine | 257 | 336, 335 | 309, 315, 317 | 291, 294 |
| F: `standard --scale 0.007` | 20 | 91, 94 | 87, 86, 86 | 85, 84 |

| kB written for a booking, by all nodes | Before | After (log; checkpoints) | Value log |
|---|---|---|---|
| C | 293 | 270 | 169 |
| D | 300 | 266 (92; 174) | 163 |
| E | 255 | 252 (92; 159) | 172 |
| F; a sample has 2 or 3 checkpoints | 333, 393 | 333 (146; 188) | 208, 237 |

## What each change gained

| Change | Saturated | Sparse | Cost |
|---|---|---|---|
| One sync for a batch (a82a8485), **since removed** | 3% | 9%; 29% of the log's bytes in F | See below |
| Overlay and cache in byte arrays (86bee57b) | 3.5%, all in collections; 10 MiB | 2% worse, within the noise | The event loop took 3% more |
| Pages by `pread` (3448f602) | 2% | 3.5% | Depends on SQLite's file format, for speed only |
| A hashed cache, a longer log and a single write of a growing log (247a1620 to 1f45aa07) | 4% together in C | Not run | A log of up to 64 MiB, or twice that while a checkpoint lags |

The last three were not run alone. By thread, checkpoints gave 2.8 of those 4 points, which is the longer
log. The event loop and the log thread each changed by less than the noise.

The longer log filled a disk with 60 MiB free, as the shorter one did with 30. The node then stalled, because no
checkpoint could delete it. An eighth of the free space now bounds the log too.

## One sync

[The second sync](bugs/redo-tail-damage.md), of `sequence`, tells a damaged last batch from a torn one. In a82a8485 the log did that
alone. It was filled with a random word, durably and ahead of the batches. A sector that a power loss left
unwritten still had the word; flipped, zeroed and truncated bytes did not. `sequence` was synced twice a second.

**It is removed**, because it lost three properties. Each test is in `PowerLossTest`, failed with one sync, and passes with
258b57d2's log and with today's.

| Fault | Result with one sync | Test |
|---|---|---|
| A backup from between a power loss and the next start is restored without times | Not suspect: the check is skipped while the log leads `sequence`, which became the usual state | `suspectsRestoredBackupThatWasMadeAfterPowerLoss` |
| A power loss, and the log reverts by less than 0.5 s | Acknowledged batches are lost without a report | `detectsOlderLogAfterPowerLoss` |
| A power loss leaves garbage in a sector of the unacknowledged batch | A false rollback; on a majority, the shard needs an operator | `reportsNoRollbackAfterGarbageInTornSector` |

The first might be repaired with a time in each batch. The second cannot be: with one synced file, a reverted write
leaves the same bytes as a power loss before that write. In the third, a corrupt sector leaves the same bytes before and after
the acknowledgement, so either damage is missed or a power loss is reported. Only a second durable write tells them apart.
The wrong guess was that a torn sector is always either old or new.

The fill word went too, since it causes the third fault with any number of syncs. The log has the format of 0.2.0 again.

The second sync costs what its removal gained in runs A, B and F: 3% of a saturated node's CPU, 9% of a sparse one's, and 29% of
the log's bytes. Those runs were not repeated. `StorageBenchmark 35000 1 150` at d19ee3b9 took 798, 697 and 684 us and wrote 11.7 to 12.0 KB
a booking. With one sync it took 754 us and wrote 8.1 KB, in the only one of three alternate runs whose output was kept. The shared machine's
noise exceeds that difference in CPU time.

Two limits are as in 258b57d2. The first fault remains after a stop between a batch's two syncs. Garbage in a sector that
also holds the previous batch destroys that batch, which is reported as a rollback; only a sector for each batch would avoid it.

| Rejected | Why |
|---|---|
| `O_DSYNC`, `O_DIRECT` or both, with two syncs | 255 to 272 us a batch in a small test, against 262 with `fdatasync`; one sync took 150 |
| The next batch's sync as the second one; batches of 32 ms | 16 and 8 ms more for each round, by calculation |
| No fill under load, and a second sync for the header | An estimated 17% fewer bytes for 4% more CPU |

## The value log

ff920924 has it, and c9c18672 removes it. Records are appended to segments of 2 MiB at each checkpoint and
indexed in `long` arrays. A manifest commits with the other rows, and the replaced records are then zeroed. It has
recovery, compaction, a scrub, reports of lost ranges, and the migration of records from pages.

It gained 7.9, 8.5 and 6.8% saturated and 2% in F, below the required 10%, and wrote 31 to 39% fewer bytes when saturated.
It passed the tests of `node.storage` and the fixtures, but the former use keys that stay in pages. Two tests of
whole nodes failed; they damage records in `rows.db`. It also replaces nothing: outcomes are too small and
too many for an index in memory. It needs 16 bytes of heap for each record, and a scan reads each record separately.

**Do not restore it as it is.** On real processes, a damaged page of the manifest made it truncate every segment,
writes to a deleted segment were acknowledged, and one flipped bit cost 8 records where a page is corrected.

## Roofline

| For a booking, by 7 owners, in D | Now | Floor | Reason for the floor |
|---|---|---|---|
| Log, kB | 92 | 46 | 6.6 kB of entries: each value is in a lock, a register and a record. The fill doubles that. |
| Checkpoints, kB | 174 | about 40 | Erasure within 10 s overwrites 4 kB for the one cold record, and writes the new values |
| Log thread, ms | 0.51 | about 0.25 | 140 batches a second at 150 us |
| Checkpoint thread, ms | 0.67 | 0.25 | The value log's measured cost |

So no store reaches 64 kB with today's entries and erasure within 10 s. In F the log alone takes the
150 kB, because each of its small syncs writes a disk page.

## Not built

| Idea | Estimate |
|---|---|
| Pages in a plain file, copied on write in waves that overwrite the previous wave's pages | Writes a page once: 5% of the CPU and 30% of the bytes. It needs partial checkpoints, a migration, and new versions of the damage tests that use SQL. |
| Writing SQLite's leaves directly | The same gain. SQLite may move a page from its stale cache, which would lose data. |
| Frequently changed records in blocks of their own | Half of the pages, only under skew |
| Carrying live locks to the next log, in place of a page | A lock that ends before a checkpoint never reached a page. The others are about 2% of a checkpoint. |
| Erasure after 30 s | A third of the checkpoints' cost, for a weaker promise |

Wrong guesses: that the overlay caused most of the collections (it caused 15%), and that a B-tree would
be as fast as the hash maps.

## Reads and scans at fff348e9

A read takes its page from `rows.db` with one system call, and queries SQLite only if that copy fails
the checksum, as it does while a checkpoint is in the WAL. The last 4,096 small rows that were read are cached.

Rows in memory hold at most 8 MiB of values above 1 KiB, locked rows too. The others are read again
when they are needed.

A new transaction ID needs no read: its time is above that of every stored outcome in its slot of a
table in memory. After a restart or a copy, that holds from the next period on.

A worker reads the pages of each scan for a copy, a comparison or an export, so the event loop does not
wait for them. A block of copied outcomes, or the deletion of a period of them, is one
replaced range in the log and the overlay.
