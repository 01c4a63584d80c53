# Node CPU and memory

## Problem

With one-round snapshots and 7 backups, a node under `standard` used 23% of a core on a loaded
machine (target 10%) and up to 160 MiB (target 128). A bulk load of 500,000 records took minutes, and
`loopback` collapsed to a few hundred bookings a second (target 5,000, at 1.55 ms of CPU each).

All figures use those protocol options, 7 owners, syncing and encryption, on 32 virtual AMD EPYC
cores. *Quiet* means that nothing else ran; *loaded* means a load average of 50 to 150 from other
work, which adds about a third to CPU times. Profiles are from async-profiler.

## Roofline

A booking changes 5 records and a receipt. The unit costs are from microbenchmarks under C1.

| Per booking, all nodes | 10 nodes, `standard` | 7 nodes, `loopback` | Unit cost, rare / saturated |
|---|---|---|---|
| Datagrams sent, and as many received | 177 | 65 | 45 / 6 us a pair |
| Cipher, for bytes sent | 39 kB | 33 kB | 9 us per datagram plus 17 us per kB / about half |
| Key agreements | 1 | 0 | 88 us |
| Syncs: one vote per owner, 7 accepts | up to 17 | shared | 380 us / shared |
| Row writes, each with a lock | 42 | 42 | 20 us |
| Wake-ups without batching | one per datagram, injected delay and sync | few | in the datagram's cost |
| Sum, before any protocol code | about 17 ms | about 1.8 ms | |
| Target | 33 ms | 1.55 ms | |

So `standard` is within reach, and the `loopback` target is below this design's floor: each of the 7
nodes handles every booking, and 5,000 a second leave its one event loop 200 us for each. Datagrams
grow with the number of distinct owners: 253 per booking at 20 nodes, against 177 at 10.

## Result

Quiet, `--scale 0.01`, 50 s, three seeds side by side on 8 cores each, old and then new. The new
version also has the protocol and copy changes of the same hour.

| `standard` | Before | After | Target |
|---|---|---|---|
| Node CPU, % of a core | 16.8, 17.0, 16.3 | 10.5, 11.0, 10.8 | 10, **missed** |
| Node CPU per booking, ms | 55.9, 54.5, 57.1 | 36.1, 35.9, 35.7 | 33 |
| Mean RSS, MiB | 132, 131, 137 | 120, 119, 120 | 128 |
| Highest RSS, MiB | 150, 154, 155 | 124, 127, 123 | |
| Commit p50, ms | 556, 532, 566 | 550, 550, 548 | |
| Load of 50,000 records, s | 14.3, 13.1, 20.6 | 8.3, 8.9, 9.0 | |

`loopback --scale 0.1`, quiet, 16 cores, with the profiler on: 1,457 bookings a second at 5.2 ms
each, and 500,000 records loaded in 44 s. **Both `loopback` targets are missed by a factor of 3.4**, and
etcd (2,500 a second, 3.1 ms) is faster. An idle node in a network of 20 sent and received 1.1 kB/s
together, in the minutes after a load, while reconciliation ran. Under load it makes 0.1 to 0.8 DHT
queries per booking.

## What each change gained

**Batched wake-ups.** The profile under `standard` is flat, and a datagram costs 340 us where a hot
loop takes 15: every wake-up runs with cold caches. The event loop therefore sleeps until an interval
has passed since its last iteration. The interval is 1/50 of the measured round trip to other nodes, at
most 4 ms, so a local network pays nothing. Loaded, one run each, side by side, with 10,000 records:

| Interval | CPU per booking, ms | Per datagram, us | Commit p50, ms |
|---|---|---|---|
| None | 94 | 340 | 563 |
| 4 ms; a finished sync ends the wait (chosen) | 67 | 270 | 568 |
| 4 ms; a finished sync waits too | 69 | 257 | 565 |
| 10 ms; a finished sync waits too | 52 | 216 | 606 |

The chosen row adds 2 ms to a vote on average. The last row would probably meet the CPU target, but
latency ranks higher. Timers wait too, so injected delays are 2 ms longer than configured.

**Missed commits.** In a bulk load the small outcome overtakes the large lock request at the slowest
owner, which then read each of 64 records from all 7 owners and fell further behind. It now applies
the late request, and otherwise asks one co-owner first. Fetches under `standard` fell from 0.9 to 0.3
per booking. One loaded run of 50,000 records went from 21 to 6 s, but that figure varies from 6 to 27 s
with the machine's load.

**Memory.** A node's live heap is 11 MB; the JVM, shared classes and SQLite take about 70 MB more. The
rest was the store's overlay and cache, which grew to 16 MiB each at any load, and heap left over from
the bulk load. An overlay is now checkpointed at 2 MiB once it is 10 s old (mean / highest RSS: 124 /
135 MiB). A heap whose generations follow the load, one full collection when the node turns quiet, and
no tombstones for released locks then gave 104 / 109 MiB; these three were not measured apart. On the
loaded machine, single nodes still kept up to 170 MiB in the minute after a load. Keeping 30 to 35% of the
old generation free, in place of 40 to 50%, gave 103 / 108 against 115 / 146 MiB at equal CPU (one pair of
runs). That change came after the results above, and its cost on `loopback` was not measured.

**Scans.** Splits and reconciliation took 35% of the CPU during a load of 500,000 records, which had
not ended after 145 s (loaded). A split scans the shard 12 times at each owner, and copies the changes
from all 6 others. It now waits while the shard is busy, and reconciliation reads 256 rows a second.
The load then took 41 s (quiet), with no scan among its 40 largest frames.

**Collapse at saturation.** The four fastest owners set the pace, so the others overflow, lose outcomes,
and start queries and recoveries. In a quiet run, two nodes never recovered (871 a second, 9.3 ms, a
fifth of the CPU in retransmissions). Bounded calls (`JobWindow`) and a queue timeout gave 1,378 a second, 5.6 ms. A node with
more than 512 senders waiting also drops reads, the only loss that needs no repair: 1,457 a second, 5.2
ms, and overflows fell from 0.9 to 0 per booking (6.3 to 1.4 in a second pair). The throughput gain is
within the noise of one run. [Load shedding](overload.md) has since replaced that rule.

**Not measured alone:** a hand-written `Peer.equals` (2.4% of the profile before), the overlay's
partitions, and round-trip samples from late replies.

## What failed

| Idea | Result |
|---|---|
| The C2 compiler under `standard` | 63 against 45 ms per booking in the first two minutes, and 231 against 110 MiB |
| Transparent huge pages, for the slow hash lookups | 43 against 45 ms under `standard`; 5.8 against 5.4 ms on `loopback` |
| 3 backups in place of 7 | 13% fewer datagrams, no less CPU (37.8 ms), and 77 ms more per commit |
| A smaller read cache at all loads | Reverted unmeasured: the 25,000 hot records of `loopback` would not fit |

Wrong guess: that the codec, the cipher or SQLite would dominate. None does.

## What is left

| Share of node CPU, % | `standard` | `loopback` |
|---|---|---|
| Socket calls | 12 | 13 |
| Sleeping and polling | 11 | 1 |
| Cipher | 6 | 12 |
| Parsing and encoding messages | 7 | 10 |
| Log thread (of which `fsync`) | 17 (6) | 6 (2) |
| Reading rows from SQLite | 2 | 6 |
| Garbage collection | 4 | 13 |
| JIT compilers | 2 | 10 |
| Injected delay: timers and sampling, not a cost of the product | up to 5 | 0 |

Handlers, hash maps and timers take the rest. Under `standard`, a minimum interval between syncs is the
next step, at some latency. On `loopback` the event loop is the limit, at about 500 us a booking.
Moving the socket and the cipher to a second thread would take a third of that off it but save no CPU.
Digests of ranges, kept up to date with each write, would remove the scans from splits.

## The optimizing compiler, again

C2 failed above because of its warm-up, most of which is inlining. For a while the launcher set
`FreqInlineSize=50`, `MaxInlineLevel=5` and `InlineSmallCode=500`. All runs had 7 nodes and the commit
path without locking reads. The rows of one column ran side by side on a shared machine.

| | `standard` on 2 cores, seconds 50 to 90: CPU per booking, ms; RSS, MiB | Another run, seconds 70 to 100 | `scale-out` on 8 cores, bookings/s in three runs |
|---|---|---|---|
| C1 | 36; 95 | 51; 95 | 519, 597, 573 |
| C2 | 62; 138 | | 643, 734, 858 |
| C2, limited inlining | 37; 120 | | 584, 720, 738 |
| The same, `MALLOC_MMAP_THRESHOLD_=32000` | | 47; 105 | |
| The same, `TrimNativeHeapInterval` | | 51; 108 | |
| That threshold and huge pages | | 45; 110 | |

Lower compile thresholds and still less inlining gained nothing. A larger young generation, or 70% free
heap, saved about 4% of the CPU relative to the clients' for 30 or 90 MiB, so the heap is unchanged. A
cold bulk load on 2 cores is slower: 31 to 40 s against 20 to 28 s.

**It was then turned off.** `fault-test --faults OVERLOAD` puts all nodes on one core. With these flags, service
had not returned 30 s after the flood in seeds 1 and 2; with C1, both seeds passed.

The batching interval became 1/32 of the round trip, at most 8 ms. An earlier prototype saved 17% of the
CPU with 8 ms at no cost in the median, and 33% with 16 ms, which cost 15 ms. Injected delays waited for
the interval too, so the benchmark showed about 15 ms more than a real network would.
[node-cpu.md](node-cpu.md) continues from here.
