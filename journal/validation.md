# Validation in place of the lock check

## Problem

An attempt can lose its locks unnoticed. Since [the clock-rate bug](bugs/snapshot-clock-rate.md), every function that read
several records first waited for the decision owners to confirm its locks, which cost each booking a round trip.

## Decision

A read bound 4 round trips ahead makes the reads a snapshot without that round. Only a result other than a commit needs
real-time order from its reads, and gets it from a [validation](../docs/protocol/transactions.md#validation) at the record owners.
A discarded execution may see two unrelated commits out of order; `DiscardedExecution` in `model/checks.txt` shows it.

## Gain

`quorate simulate --scale 0.03 --duration 30s --warm-up 5s`, and scale 0.01 for the last three rows; seeds 1 to 3.
Before is 258b57d2 and after is a52f6ee5. Both still lock the receipt in a round of its own.

| Profile | Before | After |
|---|---|---|
| `standard`, p50 / p99 in s | 1.54 / 2.34, 1.55 / 2.38, 1.55 / 2.39 | 1.21 / 1.74, 1.22 / 1.74, 1.22 / 1.71 |
| `lending` | 1.53 / 2.26, 1.53 / 2.22, 1.53 / 2.44 | 1.20 / 1.63, 1.21 / 1.61, 1.20 / 1.68 |
| `app`, normal links | 1.88 / 3.86, 1.86 / 3.91, 1.87 / 4.01 | 1.46 / 2.97, 1.45 / 3.06, 1.46 / 3.28 |
| `app`, p99 with the slow links | 7.6, 7.5, 8.3 | 8.6, 9.2, 8.7 |
| `hot-record`, commits a second | 0.83, 1.27, 1.20 | 2.17, 1.87, 1.30 |
| `hot-record`, p99 of the other bookings | 3.24, 3.08, 2.88 | 2.08, 2.23, 2.29 |
| `sell-out`, declines | 1.57 / 2.70, 1.59 / 3.37, 1.65 / 3.15 | 1.60 / 3.14, 1.60 / 2.91, 1.59 / 2.78 |

Fewer than 1 booking in 2,000 of `standard` validates. The slow links of `app` lose a second at p99. Confirmations rose from
1 to between 5 and 9 in 1,000 bookings, because votes now meet higher read marks; we have not shown that this is the cause.

## Can a waiter raise its bound?

**Not on a key that it has locked.** A lock that is already queued behind it has a grant just above the old bound, and commits there
once the waiter is abandoned. `WaiterRaisesBound` violates atomicity in the model, so `ReadValidator` uses the first bound of each key.

A waiter can start with a higher bound on the keys that it locks after its turn in a queue. That did not pay:

| `hot-record`, commits a second | As the benchmark runs | Without its snapshots of the hot record |
|---|---|---|
| 4 round trips (chosen) | 2.17, 1.87, 1.30 | 2.30, 2.30, 1.97 |
| 10 after a queue | 0.00, 0.13, 0.03 | |
| 10, but not on the hot key | 0.43 (seed 3) | 2.63, 2.40, 2.43 |
| No validation (unsafe) | 2.33 (seed 3) | |

We had guessed that validations limit this profile. Without the snapshots only 1 to 4 occur in a run. The benchmark reads the keys of some
vanished bookings to time their locks, and those reads raise barriers. A barrier defers every request with a later timestamp, also those
of the attempts that hold the key, so higher timestamps stall the queue for longer. For seed 3, owners deferred 3,500 requests with no validation,
15,800 as built, and 50,300 with 10 round trips. The rest of the target of 2 commits a second lies in those barriers.

Declines after a sell-out miss their p99 of 1.5 s, and validation does not affect them: nearly all are turned away from the
queue and read a snapshot, so only 2 bookings in 1,000 validate a result. Without the receipt's round (b6ed8663) they take
1.30 / 2.81, 1.31 / 3.18 and 1.33 / 3.41 s. Plain snapshots of that record have a p99 of 3.5 to 5.1 s in the same runs.

## Rules that the first design lacked

- **A rerun under earlier locks validates.** It used to ask the decision owners, who cannot know of a lock that record owners have ended.
- **The Java client kept a function's first exception or decline,** and cancelled every rerun. It now drops them with their execution.
- **A refusal for a missing right rests on reads too,** because the function chose the key from them.
- **A validation needs a quorum without a later write, not unanimity.** A snapshot passes an orphan's write lock at a higher timestamp, but
  a locking read would fail on it for as long as one owner keeps it.
- **The timer counts until a grant last names a new writer,** not until the read ends, or every waiter would validate. Its limit is fixed
  at the first read: the late replies that should trigger it also raise the estimate of the round trip.

## Coverage

Seeds 1 to 200 of the random runs pass 2,049 validations before a function and fail 10. Before a result they pass 408 and fail 7.
The model has two writers and one owner for each key. It has no forks, handoffs or versions known from an earlier attempt.
