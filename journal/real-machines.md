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
| dcbfdc4 | `regional`, 50 machines | Every shard regained its quorum, but 87 violations | Unsolved |
| 9d957fa, C2 | `hot-record --guarded` | 97% to 99.6% answered; 0 to 8 late settlements | Worse with C1 |

The run of 0.1.0 on 112 machines overlapped with the start of other machines. An earlier run of that
release gave 2,584/s, against 1,737 here.

## Wrong guesses

- **That half the datagrams would cut CPU.** Nodes send 207 per booking, and CPU is what it was.
- **That the simulator's p99 of 1.47 to 1.50 s would carry over.** Real nodes add about 0.17 s. The
  batching window, syncs and CPU queues were not separated.
- **That a restart of one aged node predicts the restart of 116.** The first is repaired in 7 s.

## Unsolved

- **`regional`.** Per booking, nodes copied 697 records, sent 26 redirects and 11 queries about overdue
  locks, and shed 4.3 route lookups. More than three minutes after the load, 88 of 169 shards were at
  their target. Two leads, neither tested: a healthy move copies all old outcomes before its handoff,
  and shed lookups leave clients and lock owners on stale routes. The benchmark also reports
  operations pending after 160 s. Its observer polls for up to 600 s while it gets no quorum, which
  would explain that.
- **`hot-record --guarded`.** The late settlements are attempts that some owners granted and others
  shed. Their release leaves no receipt, and the benchmark excuses them, unless a grant arrives after
  the release. A build that excused those too had no violation in three runs, and answered 87%, 95% and
  99.95%. It was not kept, because it only widens the excuse. The nodes are overloaded by the snapshots
  of the hot record, it seems: 16 read repairs and 16 held reads per booking.
- **`loopback`** is shed at a load that 0.1.0, whose closed loop is exempt, commits in full.
