# Histories, stale reads and short barriers

## Problem

An account that every booking credits is never without a pending add. Its readers held
[barriers](busy-records.md) for up to 4 s of every 8, bookings failed, and most reads timed out.
Figures are p50 / p99 in seconds from the simulator, with seed 1 and one run each unless stated.

## A history does not replace the barrier

Each owner keeps the last 8 s of each key, in at most 4 MiB. An owner that has skipped a version does
not answer for the time before it (the *gap rule*; `History.tla`, refuted without it as
`HistoryIgnoresGap`). A read at one timestamp therefore ends however often its keys change. That
removed the barrier after late rounds, and the one for a read that the client's own commits overtake.

We expected it to remove all barriers. It gives a serializable snapshot, but commit timestamps do not
follow real time. A snapshot that includes a slow credit and misses a later one that was acknowledged
first may be out of order, and only [durations](snapshot-cost.md#no-condition-without-clocks) could
exclude that. The default read therefore still needs one moment with nothing above its timestamp.

| Option | Result |
|---|---|
| No validation | That is a stale read with a bound of 0, which is not strictly serializable |
| Raise the read mark far ahead, in place of deferring writes | Not built: it raises the writers' timestamps, and does not stop them from committing |
| Defer the start of attempts | Not built: an attempt that has locks may still commit above the timestamp |
| Hold the barrier until every pending lock has an outcome, as before | Each orphan stops the account for a recovery |
| Validate and release before the outcomes | Unsafe: `ValidateBeforeOutcomes` |
| The same, after a survey that counts proposals | Unsafe: `SurveyCountsProposals` |
| **The same, after a survey of commits; the result must equal the survey** | `ReadOrder.early` holds. Writers wait for about 3 round trips |

The survey is the union of all replies, because an owner may have missed an announcement. Readers share
the start of a period. Owners release the deferred requests in timestamp order. We did not pace them: in
that order, 0.3% of the bookings of `fee-account` need a confirmation round.

| Each row adds to the one above | `lending-ledgers --scale 0.01` | `fee-account`, bookings | Its reads |
|---|---|---|---|
| Before | 2.22 / 8.51 | | |
| Short barriers | 1.68 / 5.04 | 2.95 / 14.8 | 12.0 / 19.1 |
| [Credit locks](staged-voted-keys.md) | 1.04 / 2.18 | 1.31 / 4.41 | 7.4 / 10.4 |
| A credit commits at or above the time of its votes | 1.03 / 1.93 | 1.20 / 4.08 | 5.4 / 7.5 |
| **Owners report that they defer a request** | | 1.25 / 3.24 | 5.3 / 7.1 |
| Stale reads and a stale watch instead | | 1.02 / 1.62 | 0.46 / 0.50 |
| No reader | | 1.03 / 1.67 | |

Without credit locks a third of the barriers failed, because an add below the timestamp committed after
the survey. Without the report, a coordinator took deferring owners for failed ones, and 3% of the
bookings needed a second attempt.

`lending-ledgers --scale 0.05` went from 3.58 / 14.3 to 1.17 / 2.46, with all of these changes.

`fee-stripes --scale 0.02` has 20 stripes. Its bookings take 1.05 / 1.58, against 1.04 / 1.50 without a fee, and its five
sums 0.43 / 0.53.

## The bound of a stale read

| Option | Result |
|---|---|
| The client subtracts the bound from its clock | A commit whose timestamp is ahead of the clocks would be missed for longer than the bound |
| Owners check the age of their versions | Unsafe: a lock may belong to an acknowledged commit (`StalenessIgnoresLocks`) |
| **Owners check the age of versions and locks, by their own clocks** | `History.stale` holds |

A client whose minimum timestamp is above the stale one reads with a bound of 0, since sending that timestamp
would raise the marks of other keys. A client with a state directory does not store its minimum
timestamp. It limits the bound to half of its own age instead, which needs no sync.

The checker first required stale snapshots to order all commits as executions do. A random run refuted
that: an execution that reads with locks and does not commit leaves no read mark, so it may follow real time
where the timestamps do not. Stale snapshots are checked against commits, pages and all other snapshots.

## Datagrams of a snapshot

`read-heavy --duration 25s`: 20 snapshots for each booking, on 7 nodes. A reader had subscribed to the
outcome of every lock that held one of its keys, although most owners answer as soon by themselves.

| The reader subscribes | Datagrams per booking | Snapshots | Bookings |
|---|---|---|---|
| At once | 1,345 and 1,426 | 0.80 / 4.3–4.6 | 0.99 / 3.1–3.2 |
| **After one round trip** | 1,114 | 0.81 / 3.7 | 1.01 / 3.3 |
| After two | 1,128 | 0.83 / 5.1 | 1.01 / 4.5 |
| Stale snapshots, subscribing at once, 15 s | 437 | 0.38 / 0.53 | 0.98 / 3.8 |

**Not solved:** a default snapshot has two rounds of 14 datagrams, and one in four repeats because a
popular key changes meanwhile. Those repetitions are its tail, against a target of 1.8. Validating at five
of seven owners would save about a tenth of the datagrams and need more retransmissions. It was not built.

## Real processes

One run each, with 7 nodes and the clients on 4 cores of a shared machine, and no violation. That
machine cannot run `fee-account` at its 100 bookings a second, which is therefore only simulated.

| `bench` | Committed | Bookings | Reads |
|---|---|---|---|
| `fee-account --rate 30`, 30,000 records | 100% | 1.17 / 3.10 | 4.7 / 7.8 |
| `fee-account-stale`, the same | 100% | 1.11 / 2.02 | 0.33 / 0.46 |
| `read-heavy`, 5% idle, load generator 7 s late | 94% | 2.96 / failed | 10.8 / failed |

Two runs at 100 a second under a load average above 100 committed 36% with default reads, and 82% with stale ones.

Medians of 9 calls in ms, on an idle cluster of 3 nodes with the delays of `standard`. The command's
figures are medians of 3 with the start of its JVM. It and TypeScript used another cluster than Java, with other delays.

| | Snapshot of 2 keys | Stale | Stale sum of 1,024 stripes |
|---|---|---|---|
| Java | 400 | 201 | 346 |
| Java over HTTP | 445 | 242 | 386 |
| TypeScript | 236 | 126 | 383 |
| Command | 1,003 | 923 | 1,670 |
