# Imports under jitter, many deletions, and prefixes at the owners

All figures are single runs of whole commands on loopback. The nodes and the command shared 2 cores of a
busy machine, with a load average of 20 to 75. "Before" is e6710bb2.

## The import's window

The window halved whenever the fastest of 4 probes was 30 ms above the base, which jitter alone causes. The copy's allowance
for jitter had [failed](home-networks.md#yielding-to-other-traffic), because an import's own bursts look like jitter.

| Option | Verdict |
|---|---|
| The minimum of more probes | Rejected on paper: with jitter in both directions, only 2% of the probes are within 30 ms. |
| An option for the concurrency | Rejected: the default would stay wrong. |
| The mean fall between round trips, while idle | Rejected on paper: a queue drains in just those periods. |
| **The distance of a round trip from its two neighbors, while idle** | Chosen. The first 16 probes count as idle. If jitter begins later, the window falls below 1, which creates idle periods. |

32 batches of 0.5 s allow only 4,000 records a second, so the ceiling now rises to 128 while batches take at most 2 s.
The two changes were not measured apart.

| Case | Before | After |
|---|---|---|
| One node with 100 ms of delay and 150 ms of jitter, 200-byte values, records a second | 35, stopped after 20 s | 4,800 for 100,000 |
| The same with no delay | 5,700, stopped after 30 s | 6,200 for 200,000 |
| A CUBIC flow beside an import to 3 nodes, on 10 Mbit/s with a queue of 100 ms, in Mbit/s | 8.4 | 8.4 |

**The goals of 5,000 and 20,000 are missed here.** With no delay the command alone took 110 us of CPU for each record, so 20,000 a
second need 2.2 cores before any node has one. With 3 nodes and 330-byte values it took 325 us; that was not profiled.

## Deletions

An export read all its spools again for each 131,072 tombstones, and an import ran one such export for each 131,072 deletions.
`HashBuckets` now splits the spools 16 ways by the keys' hashes until a bucket fits, and an import scans once.
Skipping the merge when no orphan exists was rejected, because finding an orphan is the same join.

The merge alone took 4.1 s before and 4.4 s after for 250,000 tombstones. For 1,250,000 it takes 17 s; before, it had not ended
when its process was stopped after 40 s. The whole commands were not timed at these sizes.

## Prefixes

Owners drop the rows whose text is outside the prefix, and keep every hashed key. A tombstone may override another owner's
stale row under the prefix, or be the orphan of one. A stale tombstone outside the prefix is harmless, because this export lists
no deletions. An increment lists them, so it stays unfiltered. A lock under a hashed key may need a row that another owner has dropped,
so that page is read without the filter. One reply joins up to 32 pages of the store, within 250 ms.

| 78 of 58,000 records on 3 nodes | Before | After, first and second run |
|---|---|---|
| Time with no delay | 2.9 s | 2.1 s, 1.8 s |
| All bytes on loopback, also between nodes | 23.8 MB | 1.1 MB, 0.10 MB |
| Time with a round trip of 200 ms | 27.7 s | 4.5 s, 4.0 s |
| All bytes | 42.2 MB | 0.09 MB, 0.07 MB |

The run with 1.1 MB directly followed the import; the source of its extra bytes was not traced.
**The goal of 3 s is missed over the delayed link.** The command takes 1.8 s with no delay. The rest equals 11 round trips:
by reading, the handshakes, the routes, the 4 steps of the pin, 2 for the pages, and the revocations.
Each tombstone of the store still costs about 45 bytes. Reading only a partition's range would avoid that and the scan, but would miss
its orphans, and was not built.

## Temporary files

Spools were named files in `java.io.tmpdir`, which a signal left behind. They are now unlinked before their first write. They use
`RandomAccessFile`, because an interrupt closes a channel. An unfinished export needs a name for its rename, so SIGKILL leaves it.

## Slow owners

Each pin demoted a late owner for itself, so every shard and every export waited for the hedge delay of at least 1 s again.
`SlowSources` keeps such an owner last for a minute. Listings already keep their latest source.
