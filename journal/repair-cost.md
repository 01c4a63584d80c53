# Repair that costs what changed

## Problem

With 1,500,000 records on 7 nodes, one restart failed 5,515 bookings and took 500 CPU-seconds to copy
10,613 records. Every owner hashed the whole shard for each co-owner, on the event loop. A cache of
bucket digests held 32,768 buckets of about 8 rows for 30 s. A week of outcomes is several times as
many rows.

## Digests

A row's digest is a hash of its stored bytes, and a region's is their sum, so a write updates it by a
subtraction and an addition. The start computes them in one scan. Options, reasoned and not built:

- **Fixed buckets in memory** would keep the old protocol, but send 8 bytes for each bucket in every
  comparison (0.5 MB here), and suit neither one large shard nor 168 periods of ten deep ones.
- **Invertible Bloom filters** need an estimate of the difference, and memory for each size.
- **A durable change log** does not cover a restored or damaged disk.

The choice is a binary trie for each period, with leaves of at most 16 KiB or 256 rows. A request probes
regions. The reply has the rows of small regions, except those whose digests the probe lists, and the
digests of up to 16 parts of large ones. The source keeps no state. Parts follow the source's leaves:
16 equal parts would cut leaves, and cost a scan of about 700 rows for one difference.

A worker reads the pages of differing leaves, and of an export's page. A scan that runs wholly on the
worker was rejected, because it needs its own view of the overlay. Instead the worker passes the raw
pages, and the event loop runs the unchanged scan over them, about 256 KiB at a time. It checks each
against its own index, so a page that a checkpoint has rewritten is simply read again. The loop still
reads a leaf that it splits or that a region's edge cuts, and the rows that it merges. The gain shows
only with a cold page cache, and was not timed; a test counts each thread's reads.

## Retention without key lists

The sweep used each receipt's keys to check its commit at a quorum. The first replacement considered,
"a quorum of every shard holds no older lock", is unsafe alone: that quorum may share a single owner
with the one that locked, so only one owner has applied the commit, and a lagging voter that is told
*expired* can miss it. It is safe once each shard's own first watermark refuses locks on all keys,
because the handoff that installs the watermark gives every active owner the lock or its result. The
weakenings `CloseRecordsWithoutMerge` and `RecordLockBelowWatermark` show both halves.

A sweep asks all shards, which is quadratic over the network. It ends at the first shard whose second
watermark is high enough, since that is the same proof. Shards raise their first watermarks at
different times, so outcomes can stay for another quarter of the retention period.

Expired outcomes are contiguous, so each whole period is one range delete in the redo log and the
overlay, and one pruned subtree of digests. Only the watermark's own period is read row by row.

## Old outcomes after the activation

A new owner that lacks old outcomes acts like a failed owner for their IDs, so quorums still
intersect. Durability needs more: predecessors count only complete owners before they delete, and
because they also delete when they see a later epoch, an incomplete owner does not vote on successors.
The deferral is offered only where the continuing owners are a majority, so old IDs stay available.
The second copy reuses the first one's rule and code.

## Measurements

Seven node processes and the clients on 8 cores, on loopback; 1,500,000 records of 256 bytes in 8 shards;
100 bookings/s of 2 to 8 records. A restart is a SIGKILL and a start 10 s later, and a sleep is 20 s of
SIGSTOP. One run of each row. The stores of 0.1.0 were migrated in place for the later rows.

| Build | Event | Failed bookings | p99, s | All shards at target after |
|---|---|---|---|---|
| 0.1.0 | Restart | 7,758 of 12,054 | none | not within 113 s and 703 CPU-seconds |
| Digest tree | Restart | 0 of 7,045 | 0.05 | 13 s and 40 CPU-seconds, of which the load takes 30 |
| | Sleep | 0 of 5,967 | 0.04 | 8 s |
| The same with locking reads, and 4,000,000 outcomes | Restart | 0 of 4,823 | 0.12 | 15 s |
| | Sleep | 0 of 4,452 | 0.05 | at the first check, after 3 s |
| | An eighth node joins | 0 of 17,041 | 0.09 | not within 170 s; it served 3 shards |

A first copy is limited by the new owner's event loop, at about 5 MB/s on a busy machine. Its profile is
flat: 55% merging, half of that the check of each row against the store, and 22% decryption. Keeping the
last block read aims at that check; its gain was not measured by itself. One shard's 500,000 old outcomes
took 24 s.

## Left open

An owner that reports its locks as settled, then loses the applied row to damage and gets back only a
co-owner's lock, still counts in that sweep. A loss needs those locks to stay unresolved until the
decision record is deleted, a week after the commit. No model covers damage and retention together.
