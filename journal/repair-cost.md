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

Reading a differing leaf still happens on the event loop, about 256 KiB at most for one request. A worker
would need its own view of the overlay, and would make the simulator's storage asynchronous.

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

Expired outcomes are contiguous, so their deletion reads nothing that is kept, except in one period. It
still passes each key through the redo log; a range tombstone in the overlay was not built.

## Old outcomes after the activation

A new owner that lacks old outcomes acts like a failed owner for their IDs, so quorums still
intersect. Durability needs more: predecessors count only complete owners before they delete, and
because they also delete when they see a later epoch, an incomplete owner does not vote on successors.
The deferral is offered only where the continuing owners are a majority, so old IDs stay available.
The second copy reuses the first one's rule and code.
