# What real machines showed after the rewrite

## Problem

The commit protocol, the store, owner selection and load shedding were replaced together, and each
was screened in the simulator. [docs/performance.md](../docs/performance.md) has the final figures;
those of 0.1.0 are in that page at 9fd4c0e. This entry has the runs on the way, and what is unsolved.

## Runs

| Commit | Run | Result | What followed |
|---|---|---|---|
| 455f18f, C2 | `scale-out`, 112 machines | 3,238/s, 138 late settlements, 22 DHT queries a booking | [Feedback loops](feedback-loops.md) removed: 4,920/s and no violation |
| 6fc52a6 | `regional`, 400 nodes | 7 of 40 shares stopped before the load | A request had come to outlast its timeout while its reply arrives, so `getNetworkStatus` missed its deadline. The collector now has its own timer |
| 01e5510, C2 | `standard`, 400 nodes | 956 / 1,674 / 2,213 ms, 65 ms of CPU | With C1 the latency was the same and CPU 76 ms, on other machines. C2 failed the overload fault test |
| 01e5510, C2 | `regional`, 40 machines | 95% and 81% committed during the faults; one shard never regained its quorum | Three causes fixed in resumption and rejoining |
| dcbfdc4 | `regional`, 50 machines | Every shard regained its quorum, but 87 violations | See [regional faults](regional-faults.md) |
| 9d957fa, C2 | `hot-record --guarded` | 97% to 99.6% answered; 0 to 8 late settlements | Worse with C1 |

The run of 0.1.0 on 112 machines overlapped with the start of other machines. An earlier run of that
release gave 2,584/s, against 1,737 here.

## Wrong guesses

- **That half the datagrams would cut CPU.** Nodes send 207 per booking, and CPU is what it was.
- **That the simulator's p99 of 1.47 to 1.50 s would carry over.** Real nodes add about 0.17 s. The
  batching window, syncs and CPU queues were not separated.
- **That a restart of one aged node predicts the restart of 116.** The first is repaired in 7 s.

## A node that stays slower

At 460ff640, one of three `scale-out` runs on 7 machines left 3,813 locks on its slowest node. Two setups
reproduce that: `bench --profile scale-out --scale 0.007` with one node stopped for 10 ms in every 20, and
`simulate --profile scale-out --scale 0.007 --cpu-slowdown 1,1,1,1,1,1,2 --datagrams`. One run each, with
the changes added in turn:

| Change | Locks left, real | Simulated |
|---|---|---|
| None | 57 | 3,130 |
| Fetch rows with locks or registers first | 0, with 3,882 still there after 20 s | 7 |
| Only rows with locks; no check for a missing write behind a backlog | 28 | 0 |
| Drop a message of up to 4 chunks that has not started after 3 s | 0, within about 6 s | 0 |

The fetch backlog was the first guess, and only part of the cause. A profile showed the node serving lock
requests after the load had ended: each client's transport had kept its proposals for the slow owner.

## The compiler where nodes share cores

At 4f705520, 15 nodes on 8 cores with the default warm-up took 66 ms of CPU a booking with C2 and 37 with
C1, on different machines. `loopback` committed 723 and 475 bookings/s. A node therefore has C2, unless it
is one of more local nodes than cores.

## What 50,000 seeds found

From cbefb98f until 66472da0, a vote left out any update whose grant timestamp was above its own. A new
epoch raises that timestamp while the old epoch's votes can still commit below it, so an acknowledged
`add` or `append` was lost in 2 of 50,000 seeds. A few hundred seeds had passed. `Guarded.tla` had
the same rule and did not show the fault, because no configuration combined a handoff with lost votes. The
weakening `ClaimsByGrantTimestamp` now shows it in `Guarded.lossy-handoff`.

## Unsolved

- **`regional`.** [Deferring old outcomes](regional-faults.md) ended the collapse. One ID settled late at
  a0bd168c, whose benchmark excused IDs that were released during an outage, and 13 at 2cf28fa1, which does
  not. The six that were read had their deadlines in the minute after the partition; five of them were
  calls made during it. Untested leads: reports of released IDs, and queries about their locks, wait on
  stale routes or in their job windows.
- **`hot-record --guarded`** still overloads the slower machines: its p99 was 1.5, 2.4 and 8.3 s on three.
