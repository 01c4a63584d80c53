# Listing a partition

**Problem.** Nothing listed a neighborhood's items. An app that kept an index and read snapshots moved 21.6 MB for 5,000 items of 300 bytes,
because all 7 owners send every value. The target is 2.2 MB and 10 s under the delays of `standard`.

## The read

[Protocol](../docs/protocol/reads.md#listing) has the steps, and `model/Listing.tla` the read mark. The model has no handoff, and takes the
read of one key from `Snapshot.tla`. The rejected options were not built.

| Option | Verdict |
|---|---|
| The export's `PageRead`: rows from one owner, then digests from others | It needs a pin, or a write between its two steps repeats the download. It would also send members the locks and tombstones of other keys in the range. |
| Digests from a quorum, and meanwhile rows from one owner | Chosen. The rows need no timestamp, so a repeated round keeps them. Locks, folds and disagreements go to `SnapshotRead`. |
| Always an outline of every record | 6 outlines add about half of the data. They are sent only after digests have differed. |

A key that changes faster than a round trip would repeat the page without end. After two repetitions the page ends before that key, and the
next page is that key alone, which is a snapshot at any timestamp.

## Measurements

`ListingBenchmark` on 9 node processes with `--network-profile standard`, on 4 shared cores that also ran builds. Each listing is by a new member,
includes its connection, and is compared with the loaded items. Bytes are UDP payload in both directions.

| Items of 300 bytes | Prefetch | Listings | Pages | Time: least, median, most | Bytes |
|---|---|---|---|---|---|
| 10 | Not used | 10 | 1 | 0.7, 1.0, 2.1 s | 12 to 14 kB |
| 5,000 | No | 21 | 9 | 5.7, 7.1, 12.2 s | 1.74 to 1.95 MB |
| 5,000 | Yes | 21 | 9 | 4.6, 6.0, 7.1 s | 1.74 to 2.16 MB |
| 100,000 | No | 3 | 168 | 122, 138, 144 s | 34.7 to 35.0 MB |
| 100,000 | Yes | 3 | 168 | 74, 78, 91 s | 34.9 to 35.0 MB |

The two rows of 5,000 ran at the same time. Without the prefetch 2 of them exceeded 10 s, as had 2 of 26 earlier ones. A page has about 170 datagrams, so nearly
every page waits for a lost one. From the second page on, the client therefore starts the next download as soon as one owner has named the page's end. That holds
one more page in memory, and wastes it if the caller stops. It was later [removed](bugs/prefetched-pages-exhaust-gateway-heap.md). The higher byte counts have one or two pages from a second source; a third would exceed 2.2 MB.

## The layout

| Question | Choice | Rejected |
|---|---|---|
| How does code get a position? | From the `KeyLayout` of its `RouteCache` or `RowStore`. The static `Keys.computePosition` throws for a key in a partition, so a missed caller fails. | A marker byte in the wire form gives one text two records. |
| How does an issued invite learn of a restore's partitions? | The generation's upper 32 bits are a tag, because `invite --generation` gets only that number. A random generation of 0.2.0 has the tag with a probability of 2^-31. | A flag that the conversion sets is lost by an invite that skips a generation. Its node would then store keys at other positions. |
| How is a hashed deletion of the other layout placed? | By a scan of the importing network, which holds the earlier exports of the chain. | A search of the files needs the whole chain in one call. |

An unmatched deletion stays at its old position, which is right unless its key has `/~/`. So `init --restore` sets a version floor. A plain import into a
new network has none, and such a key starts again at version 0. Imports and exports [merge that orphan tombstone](bugs/orphan-tombstones.md) with its key.

`HashedKeys.hashKey(key)` cannot equal the exported hash in both layouts, because a tombstone has only one position. It keeps its released result.

## Random runs

In 30% of the seeds every key of the main workload is in a partition. A page does not give the version of a key that it lacks, so `PageCheck` infers it.
With the partition's read mark ignored, 14 of the first 20 such seeds fail with `non_atomic_read`. The first workload found it in 1 of 28, because its
reader's clock was usually ahead by less than one commit takes, or the insert overtook the page.
