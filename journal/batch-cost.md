# The length of a batch, and the size of a busy heap

## Problem

A booking cost the nodes 65 to 68 ms on 50 nodes, against 71 to 77 at fff348e9, although they sent 165 datagrams in place of 258.
The target is half of fff348e9's time, and latency outranks it. **It is missed.** The figures below show what stands in the way.

Unless a row says otherwise, variants ran once, as [different nodes of one network](node-cpu.md#method) on 4 cores of a loaded machine.
*Fourteen* is `standard` on 14 nodes under C1, at about 3 bookings/s for each. *Seven* is 7 nodes with 70 bookings/s of 2 records.

## Result

`bench --profile standard --scale 0.05 --warm-up 20s --duration 30s --init-argument=--eligibility-delay=10s`, seeds 1 to 3, in turn on 32 cores, with no violation.
The later commit also has the staged commit and other changes of the protocol. Its cores waited 12 to 74 s for the host, and the earlier one's 2 to 10 s.

| 50 nodes, C1, ext4 without a journal | fff348e9 | e40931da | Ratio of the medians; target |
|---|---|---|---|
| Node CPU for a booking, ms | 74.9, 69.8, 72.8 | 62.4, 65.3, 64.3 | **0.88**; 0.5 |
| Written to the device for a booking, kB | 701, 721, 743 | 568, 617, 592 | **0.82**; 0.7 |
| Highest resident memory, MiB | 125, 125, 125 | 176, 188, 180 | |
| p50, ms | 1,113, 1,109, 1,120 | 926, 928, 929 | |
| p99, ms | 2,248, 2,283, 2,375 | 1,729, 1,686, 1,682 | |

On a journaled file system, 14 nodes wrote [0.65 times as much](lazy-directory-sync.md). Without a journal, the bytes that do not depend on the batches remain: in Fourteen,
a node wrote 1,260 kB/s with batches of 16 ms and 980 with 64 ms. By calculation, most are the [checkpoints' pages](store-cost.md#not-built), which SQLite writes twice.

## Half of the time is paid for each batch

Each batch starts with cold caches, and has two syncs and about seven thread wake-ups. CPU time is without the compilers.

| Interval, ms | Mean wait of a datagram, ms | Fourteen | Seven, C2 after 4 minutes |
|---|---|---|---|
| 4 | 2 | | +56% |
| 8 | 4 | +20% | +30% |
| **16** | 8 | 175 to 190 ms/s | 193 ms/s |
| 32 | 16 | -21% | -25% |
| 64 | 32 | -38% | |

The rows fit 95 ms/s plus 1.5 ms for each batch. So half of the time needs batches of about 64 ms, and every other saving too.
That adds 24 ms at each node, and the slowest bookings pass 4 to 6 nodes in turn. Shorter batches would buy 4 ms for a quarter more CPU time. The interval stays 16 ms.

## Longer batches only under load: built and removed

Commit 136449fd, which a later one removes, lengthens the interval up to fourfold while the loop waits for a core over a quarter of the time, by Linux's `schedstat`.

Both builds ran at the same time, six times, as networks of 14 nodes on cores of their own, with stores in memory. The host's speed varied between the runs.
These are all pairs in which the interval grew by half or more, or the nodes were saturated. In the other 12, the medians were within 30 ms.

| Cores; bookings/s | Fixed: p50 / p99, ms; CPU ms a booking | Adaptive |
|---|---|---|
| 3; 70 | 912 / 2,471; 32.3 | 926 / 1,822; 31.0 |
| 3; 70 | 884 / 1,537; 32.8 | 901 / 1,946; 30.5 |
| 4; 115 | 898 / 2,306; 28.9 | 940 / 1,916; 25.7 |
| 4; 115 | 1,517 / 5,769; 29.8 | 2,097 / 6,711; 28.1 |
| 4; 135 | 1,417 / 4,466; 26.1 | 3,384 / 2.6% failed; 25.0 |
| 4; 135 | 4,208 / 1.7% failed; 27.4 | 4,765 / 17% failed; 24.0 |

**The wrong guess** was that the 38% above would be available under load. A loop that cannot finish a batch in 16 ms already starts the next one later,
and at three times the load the batches are a small part of the cost. The added pause only added latency. These runs had the admission of 1776f658, which
shed more with it in two of the three saturated pairs.

A first version followed the mean wait for a sync, and was not run: that wait was already 7 ms on 1,000 nodes with a third of their CPU time idle.
It might help where nodes saturate one disk. Seventy nodes on one virtual disk waited 20 to 310 ms for a sync, which hid any other difference in three alternate runs.

## The heap

A busy node promoted so much in its heap of 40 MiB that it made a full collection about twice a minute. A saturated one got 256 MiB, which made it 348 MiB in a mass kill.

| Heap | Collections, ms/s: Fourteen; Seven | Resident MiB after 2 to 5 minutes |
|---|---|---|
| 40 MiB, a quarter young | 5.5; 9.8 | 124 to 139 |
| 128 MiB | 3.5; 4.1 | 133 to 157 |
| 128 MiB, half young | 2.9 | 161 to 164 |
| 96 MiB, half young | 3.2 | 148 |
| 128 MiB, larger survivor spaces; immediate promotion | 4.5; 3.0 | 135; 147 |
| **112 MiB while busy**, in another run | Seven: 5.2 to 7.0, and no full collection in 220 s | 173 to 193 |

So the gain is 1 to 3%. A fixed young generation would also be resident in an idle node, and would break a small `-Xmx`.
`HeapSizer` now has one larger size, which starts at 8% of a core and 4 MiB/s of allocation. It ends after a minute of less, because each change pauses the node.
A node that uses a whole core loses about 2 points to collections, by the [earlier figures](message-cost.md#what-failed) for 128 MiB; that was not measured again.

## What else was tried

| Idea | Result in Fourteen |
|---|---|
| [No directory sync while busy](lazy-directory-sync.md) | -6%; removed, because it can hide a restore. The totals above include it |
| C2 after 4 minutes in place of C1, which `bench` selects (Seven) | -26%, or -24% with the compilers. Deployed nodes have it already |
| More inlining in C1, with a higher stack limit; less inlining | No gain; +9% |
| No class archive | No change |

## What is left

| Share of a node under C1, with the injected delay | % | Why it stays |
|---|---|---|
| Handlers, checks and replies | 36 | [Flat](flat-data-path.md) |
| The log's thread | 18 | Two syncs are 8. The rest is writes, the rename, and the checks of the lock and the files |
| Sleeping and waking, mostly for the injected delay; sending | 5; 5 | `sendmmsg` needs JDK 22 or a native library, and delayed datagrams leave one at a time |
| Key agreements | 2; about 7 with the 27 a booking of 1,000 nodes, by calculation | They end once members have met the nodes. Only native code is faster |
| Protobuf's schemas, across the rows | 13 | [Message classes](message-classes.md) |
