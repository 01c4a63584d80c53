# A flat data path at the owner

## Problem

The targets are a third of 0.2.0's node CPU for a booking in `standard`, and etcd's rate on `loopback`. The plan was to
replace the handlers of a successful booking's five messages. **They were not replaced, and both targets are missed.**
The profile below shows that no such replacement can reach a third. Trimming the present handlers gained 3.5%.

[node-cpu.md](node-cpu.md#method) has the method. All runs had 8 cores of a loaded machine, with up to 29% steal time,
so only figures of one run compare. Each is one run unless it has a range.

## Where the time goes

| Share of node CPU before the change, % (async-profiler) | `standard`, 20 nodes, C1 | `loopback`, C2 |
|---|---|---|
| All message handlers, with their rows and page reads | 24 | 34 |
| Access and credential checks | 3 | 3 |
| Building and encoding replies after a sync | 6 | 6 |
| Parsing | 3 | 3 |
| Cipher | 4 | 6 |
| Socket calls | 7 | 8 |
| Sleeping and waking, mostly for the injected delay | 5 | 1 |
| Log thread; of that, in `fdatasync` | 18; 9 | 10; 5 |
| Checkpoints | 2 | 5 |
| Compilers; collections | 4; 3 | 7; 5 |
| Connections, queues, timers and the rest | 21 | 17 |

If handlers, checks and replies cost nothing, 67% and 57% would remain. Protobuf takes 12.5% across the rows of the first
column, Guava with its hash functions 7%, and the four directory lock checks of a batch 5%.

## The change, cdd43e8b

Seven nodes with it and seven without ran in one `standard` network under C1. They took 160 to 172 ms/s against 167 to 181:
**3.5% less**, and 4.7% less in the event loop. Sixteen simulated runs have equal traces.

The parts were not timed alone. These are their functions' shares in two profiles, of 20 and of 14 nodes:

| Part | Before, % | After, % |
|---|---|---|
| The directory lock's record is read into one direct buffer | 3.2 | 1.6, but the log thread's time did not fall |
| The clock counts its agreeing samples when they change | 0.75 | below 0.15 |
| An attempt's two hashes are verified once at each owner | 0.9 | about 0.5 |
| A stored lock or register is encoded without its enclosing messages | 1.0 | 0.6 |
| Subscribers and queue views exist only for a contended lock | 0.8 | 0.5 |
| A new row's position is computed once | 0.65 | 0.8; no visible gain |

Wrong guess: that these would save about 7%. Presumably a function's share is mostly its cache misses, which the next user of the same data then has.

## What failed

**Earlier compilation without uncommon traps**, commit 19d8bbb1, which the next commit removes.

| Seven nodes under C2 | Present options | Those options |
|---|---|---|
| `standard`, seconds 15 to 75, ms/s; with four further options | 298 | 238 |
| `standard`, seconds 170 to 210, ms/s: all threads; event loop | 179; 113 | 190; 116 |
| The same run, CPU since the start, s | 64.5 | 65.4 |
| `loopback`, seconds 170 to 210, ms/s: all threads; event loop | 448; 331 | 457; 337 |
| The same run, CPU since the start, s | 133 | 133 |

They move compile time out of a short benchmark's measurement, and save none. One of two runs of `fault-test --faults OVERLOAD` failed with them,
with three late settlements. The present options did not run beside it, so the loaded machine may be the cause.

| Idea | Result |
|---|---|
| C2 alone, without tiers or traps | 241 ms/s in the first row's run, and 11 MiB less; the same CPU since the start |
| Medium inlining without traps | 271 ms/s there, and 7 s more compile time |
| C2 for more nodes than cores, with the options above | 55 to 65 ms a booking against 48 to 58 under C1, in three pairs of runs |
| Batches of at least 8 ms on `loopback` | 1 to 3% more bookings/s in three pairs of runs; equal builds differed by up to 8% |

Three alternate runs of whole networks on another machine could not resolve cdd43e8b together with those options. The candidate's
cores waited 85 to 1,533 s for the host, and the earlier build's 5 to 76 s.

| | Before | After |
|---|---|---|
| `loopback --scale 0.02`, bookings/s | 772, 883, 807 | 388, 792, 615 |
| The same, ms a booking | 7.2, 6.0, 7.1 | 9.9, 6.9, 8.1 |
| `standard --scale 0.014`, C1, ms a booking | 48.8, 45.4, 48.0 | 58.2, 48.3, 50.5 |

## Distance to the roofline

`loopback` takes at least 10 times the 0.6 ms of the [model with flat buffers](message-cost.md#result).

| Not built | Estimate for `standard` | Why not |
|---|---|---|
| Locks as plain objects | 1% | The store still needs one message for each change |
| A value logged once | 1% | A change of format; the lock and the record are in different batches |
| One write and one `stat` of `sequence`, in place of two | 0.6% | It touches the detection of restored backups |
| No lock check between the two syncs | 1% | A paused holder could then overwrite its successor's `sequence` |
| A timer wheel | below 1% | A cancelled timer wakes nobody as it is |
| Batches of 32 ms | 13% | 16 ms more for a booking, whose median is at its target |

About a third of a sparse node's time is proportional to its datagrams, and a quarter to its batches. A large gain needs fewer of either.
