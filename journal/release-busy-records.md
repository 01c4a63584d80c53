# Busy records in release 0.3.0

Latencies are p50 / p99 in seconds. The product code is that of e081b48a with [faster lock breaks](bugs/slow-lock-break.md).

## Simulator

`quorate simulate --profile NAME --scale 0.01 --duration DURATION --seed N` runs 10 nodes. Each result has seeds 1 to 3.

| Profile, duration | Measure | Result | Target |
|---|---|---|---|
| `hot-record`, 24s | Commits a second by coordinators that stay | 0.50; 0.25; 0.75 | 2 |
| `hot-record --guarded`, 24s | Bookings of the record, at 100 a second | 2.4 / 6.1; 2.7 / 6.2; 2.5 / 6.3 | p99 of 2 |
| The same | Its snapshots | 5.0 / 15.2; 8.5 / infinite; 5.5 / 15.2 | None |
| `sell-out`, 30s | Declines | 1.3 / 2.7; 1.3 / 2.4; 1.3 / 3.2 | p99 of 1.5 |
| `skewed`, 30s | Bookings | 0.8 / 1.2; 0.8 / 1.2; 0.8 / 1.3 | None |

At this scale the busiest record of `skewed` gets under one booking a second. The row says nothing of the 12 a second at full scale.

## What remains

| Miss | Cause | Tried |
|---|---|---|
| `hot-record` | Exclusive locks are sequential, and a third of the coordinators vanish. The time was not broken down for this release. | [A queue bounded by time](contended-records.md) is in the product. |
| `hot-record --guarded` | The snapshots' barriers defer writers for up to 4 s of every 8. | [Three variants](busy-records.md#not-solved-a-number-with-overlapping-adds), none below a p99 of 6.0. |
| `sell-out` | A call that the queue turns away reads and validates a snapshot before it declines. | 4907d551 reached a p99 of 1.75 to 2.40. It [stays removed](busy-records.md#built-and-removed-shorter-reads), because its checks were not run. |
| Reads of several ledgers | See [`append-chain-stalls-reads`](bugs/append-chain-stalls-reads.md). | Nothing. |
