# Default clients

## Problem

`standard` gives every client the shard map and the network time. The README's code has neither, and
its first booking took 1.64 s against 1.0 s. Later bookings paid a lookup for each new shard, and in a
network of 1,000 nodes nearly every booking meets one.

## Profiles

`app`, `lending` and `unprepared` measure this. `QuorateClient` has threads and sockets, so it cannot
run in the simulator; the profiles make the same protocol calls, including the ID for the keys of the
first read. `app` has no warm-up that hides cost: cold bookings are its only source of clients.

Release 0.1.0's commit path (86cfecf with the profiles added), p50 / p99 in seconds:

| | Simulated, `--scale 0.05`, seeds 1, 2, 3 | 20 real nodes |
|---|---|---|
| `app`, normal links | 1.39 / 2.85, 1.40 / 3.09, 1.39 / 2.76 | 1.35 / 2.73 |
| `lending` | 1.03 / 2.66, 1.04 / 2.59, 1.03 / 2.58 | 1.05 / 2.54 |

A model had predicted 0.94 / 1.77 for `lending`. The gap was not analyzed.

## Options

| Option | Verdict |
|---|---|
| Always download the map | About 2.4 MB at 40,000 nodes, on a phone's data plan. |
| Download it at `connect`, from the invite's nodes | 600 new clients a second would draw 36 MB/s from 8 nodes. |
| Let the first node forward the read | Saves half a round trip, but the owners cannot answer a phone behind NAT that has not contacted them. |
| **Download a small map in the background, from the first owner that answers** | Chosen. Up to depth 8 it costs about as much as one booking. |
| **Look up at the fastest earlier node and the nearest recent owner; ask 4 nodes at first** | Chosen. It also helps where the map is too large. |

The first three were rejected on paper. The last two were measured only together, before the commit
protocol changed: 1,000 simulated nodes, `--scale 0.02`, one invite of 8 nodes, seed 1, 40 s. Each
p99 rests on about 15 bookings.

| p50 / p99, s | Before | After |
|---|---|---|
| `unprepared` | 1.27 / 3.61 | 1.08 / 3.20 |
| `app`, normal links | 1.55 / 3.66 | 1.33 / 3.83 |
| `app`, a client's first booking, p50 | 1.67 | 1.58 |

With locking reads, the same run of `unprepared` took 0.97 / 1.76 s.
