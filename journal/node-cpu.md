# Node CPU after the new commit protocol

## Problem

At 400 nodes a booking still cost 76 ms of node CPU (target 30), and `scale-out` was no faster than
0.1.0. [cost.md](cost.md) has the earlier work. Members' credentials and rights then added a MAC, a
second key and about 400 bytes for each new client, and two hashes for each request.

## Method

Two runs on one shared machine differed by more than most changes. Builds and flags therefore ran as
**different nodes of one network of 7**, through `--node-wrapper`. Each node then handles the same
bookings at the same time, and equal nodes differ by up to 4%. Figures are CPU time by thread, from
`schedstat`, over 25 to 30 s of `standard` at 90 bookings/s. That gives a node about as many datagrams
as it has in a large network. Each figure is one run unless it has a range.

## Where the time goes

| Per booking, 400 nodes | Count | Unit cost in a hot loop, us | Floor, ms |
|---|---|---|---|
| Datagrams received, opened and answered | 207 | 33 | 6.8 |
| Syncs at 16 ms intervals | at most 21 | 150 | 3.2 |
| Key agreements | 25 | 88 | 2.2 |
| Row writes | 42 | 20 | 0.8 |
| Before any protocol code | | | 13 |

A node allocates about 200 kB for a booking all of whose records it owns. The profile of 24 nodes was flat:
the kernel 22%, hash maps and lists 15%, protobuf 13%, the cipher and key agreement 5%, SQLite 4%.
Code ran 3 to 10 times slower than in a hot loop; a key agreement took about 250 us. The cost is
presumably cache and TLB misses, since the machines have no performance counters to show it. What
helped was to touch fewer pages and less code, less often.

## What each change gained

| Change | Gain by itself | Cost |
|---|---|---|
| C2, limited inlining, thresholds at 30% of the default | 24 to 25% of the event loop; 4 points of that from the thresholds | 11 to 14 s of CPU, mostly in the first two minutes; 7 to 11 MiB |
| Transparent huge pages for the heap and the code | 6 to 13% of the event loop | 2 to 8 MiB |
| Batches every 16 ms in place of 8; a finished sync no longer starts one | 9% of the node | 8 ms a booking on average, by calculation |
| No builds or list copies for a row without rivals; one lookup for each dispatch and quota | 4% of the event loop, at the noise limit | |
| A read cache that follows the load | 8 MiB | None measured |
| A young generation of a quarter of the heap, in place of a third | 5 to 13 MiB | 3 to 4% of the node, in collections |
| More free heap at saturation, up to 66 MiB, where collections took 30% | 18% more bookings/s on one node | 25 MiB while it lasts |

Not timed alone: no page read for a new ID's outcome, rows evicted after 0.2 s in place of 2, an index
of the overlay's partitions, connections kept for 16 s in place of 30, and half as many cached keys.

**Injected delay.** Its timers used to wait for the batch, which added half an interval to each
datagram, so doubling the interval left the benchmark's latency as it was. Exact timers cost up to 12%
of a node's CPU in wake-ups. They now end at the nearest 4 ms, the interval at which 0.1.0 ran them,
which saves 2 to 4%. The rest is counted as the node's, although a real link would not cost it.

## Why C2 failed the overload test

`fault-test --faults OVERLOAD` puts 9 cold nodes on one core. The compilers took half of it, and
profiling code is 1.6 times slower than plain C1 code. The nodes then stayed saturated for minutes after
the flood, with aborts and outcome queries. Profiling code alone (`TieredStopAtLevel=3`) failed too, so
any slower machine would have.

The overload signal was the cause. It measured the wait from the read of the socket. A node whose
iterations are long finds few datagrams at each read, serves them at once and reports no delay, so every
budget stayed open. The delay now starts at the previous poll. With only that change the test passed, with
service after 3.6 s; counting half of that time gave 12 s with another seed.

| Attempt that did not help | Result |
|---|---|
| `CompilerThreadPriority=19` | It starves C1 too, so the nodes stay in the interpreter |
| `Tier3DelayOn=0`, to keep methods out of profiling code | The same collapse |

**The warm-up is still not harmless.** With 10 new nodes on 8 cores and 15 s of warm-up, `hot-record
--guarded` was overloaded for 20 s more and had a p99 of 6.0 s, against 1.5 to 1.8 s under C1. Cold, 15 nodes on 8
cores took 66 ms a booking against 37. The launcher keeps C2, because a node runs for hours and normally
has its machine to itself. `cluster`, `demo` and `bench` select C1 if they start more nodes than there are
cores; `fault-test` does not.

## Result

With C2 and member clients, one run each, on shared or virtual machines:

| Run | Now | 0.1.0 |
|---|---|---|
| `standard --scale 0.03 --nodes 7 --warm-up 100s`, side by side: ms a booking; mean MiB | 18.9; 131 | 25.3; 109 |
| `scale-out --scale 0.007 --warm-up 45s`, all on 8 cores, in turn: bookings/s; ms; MiB | 937; 6.3; 155 | 689; 9.2; 179 |
| `standard --scale 0.04 --warm-up 90s` with 8,000 clients on 16 cores: ms; mean / highest MiB | 36.5; 128 / 139 | Not run |

The targets, 40% of the CPU and twice the rate, are **missed**.

## What failed or was left out

| Idea | Result |
|---|---|
| Message classes without reflection | 11% of the event loop; [removed](message-classes.md) |
| libsodium through JNA, for the cipher and X25519, under C1 | 1.5%; 6% if nearly every client is new. Not worth two native libraries on five platforms |
| C2 with full inlining | Its warm-up saturated 4 cores, and 13% of the bookings failed |
| C2 with medium inlining | 2 to 6% more of the event loop, for half as much compile time again |
| More inlining in C1 | No gain, 11 MiB more |
| 55% free heap at all times | `scale-out` on 7 nodes rose from 1,148 to 1,343 bookings/s, and memory from 131 to 169 MiB |
| The parallel collector with one thread | The same time and 22 MiB more; half the time with 83 MiB more |
| Earlier promotion; larger survivor spaces | No gain |
| A code cache of 16 MiB | 5 MiB less, and twice the compile time |
| No class archive | The same resident memory |

Wrong guesses: that protoc's full runtime would remove the cost of protobuf, and that huge pages were
useless, as an earlier pair of separate runs had suggested.

## What is left

Under warm C2 the event loop takes about 62% of a node, collections 14%, the log 11% and checkpoints 4%.
The memory target keeps the heap at 1.9 times the live data, which sets the collections' share. No
function of the node exceeds 1% by itself. Locks and votes as plain objects, in place of messages, would
save at most the 11% above. A real step needs fewer messages: 35 owners each get three and send three.
