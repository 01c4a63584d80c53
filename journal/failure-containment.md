# Containing a regional failure

## Problem

On 400 real nodes, 78.6% of the bookings whose records all had a quorum committed while 30% of the nodes were down. The target is 99%.

## Method

Each run has one fault of `regional`, at second 15: `simulate --scale 0.02 --nodes 50 --cpu-slowdown 10 --warm-up 1s --install-routes`,
for 75 s with the kill and 90 s with the partition. Nodes are then about 40% busy. The CPU model charged only for messages, except under "Scans of small periods".
A temporary patch logged each attempt's unsatisfied keys and their predecessors. A booking counts under the cause on which it spent the most time.
Each figure is one run, and none that finished had a violation. Neither the full 240 s nor real processes were run.

## Attribution

Failed bookings / those above 5 s, among the bookings that started during the fault and had all their quorums.

| Cause | Kill, seed 1 | Now | Kill, seed 2 | Now | Partition, seed 1 | Now |
|---|---|---|---|---|---|---|
| A write lock from the moment of the fault; a record shard of its attempt is lost | 25 / 1 | 22 / 4 | 44 / 4 | 38 / 4 | 28 / 5 | 53 / 13 |
| A write lock whose decision shard is lost | 3 / 0 | 12 / 0 | 0 / 0 | 3 / 0 | 0 / 1 | 0 / 0 |
| A read lock whose decision shard is lost | 5 / 1 | 1 / 5 | 3 / 2 | 0 / 0 | 3 / 4 | 1 / 1 |
| A read lock of a call that waits for a lost record shard | 0 / 20 | 0 / 4 | 1 / 28 | 0 / 2 | 0 / 14 | 0 / 0 |
| Shed, deferred or slow, with no retransmission | 31 / 57 | 0 / 4 | 37 / 72 | 0 / 4 | 1 / 5 | 0 / 0 |
| A running majority did not answer in time | 16 / 39 | 0 / 3 | 3 / 36 | 1 / 0 | 0 / 0 | 0 / 0 |
| Ordinary contention | 0 / 4 | 0 / 2 | 0 / 5 | 0 / 3 | 0 / 3 | 0 / 5 |
| Bookings | 606 | 612 | 648 | 626 | 990 | 1,033 |
| **Committed** | 86.8% | 94.3% | 86.4% | 93.3% | 96.8% | 94.8% |
| Median, s | 3.3 | 2.0 | 3.5 | 2.0 | 1.7 | 1.7 |
| Committed from 10 s after the fault | 96.5% | 98.6% | 97.6% | 95.8% | 100% | 100% |

The faults took 2, 3 and 1 of 21 shards. The first two rows depend on the few attempts that are in flight at the fault, and no change addresses them.
Seed 3 lost no shard, and committed 99.4% before the changes. With a slowdown of 4, seed 1 committed 92.3%, and all its failures were in the first three rows.

## Changes

After the kill, the message cost of 70% of the nodes rose to twice that of all nodes before it. Outcome queries grew up to 15 times, and progress messages 4 times.

| Kill, seed 2 | Committed | Median, s | Failed outside the first three rows | Above 5 s |
|---|---|---|---|---|
| Before | 86.4% | 3.5 | 41 | 147 |
| A: an owner repeats a query for which no call waits every 4 s, not 1.5 s | 93.2% | 2.5 | 1 | 62 |
| B: a call waits for a silent shard with a lock-free read, not with an open attempt | 91.9% | 2.2 | 2 | 36 |
| A and B | 93.3% | 2.2 | 0 | 46 |
| Those, and silence ends a read round after 2 recovery delays, not 3 | 94.2% | 2.0 | 0 | 20 |
| Chosen: the same, but the interval of A is 0.25 s for each running query | 93.3% | 2.0 | 1 | 13 |

- With equal limits, a waiter abandoned its attempt just as the call ahead of it released its locks.
- A fixed 4 s failed `UnpromptedAbortScenarioTest#settlesOrphanKnownOnlyToReplacedOwner`: it delayed the report of a single orphan.
- `standard --scale 0.02 --duration 30s` had a p99 of 2.35 and 2.66 s before, and 2.48 and 2.69 s with the fifth row. With the chosen one, no attempt of seed 1 ended for silence.

## Scans of small periods

Once the CPU model charged for scanned rows, both 50 and 200 nodes limited admission before the kill, and collapsed after it. Nearly all those rows were read by `RecordTable.sumRegion`,
for comparisons and for each poll of a staging round. A period with at most 256 outcomes is one leaf of its `DigestTree`, which spans several shards, so each sum over a shard read its rows.
That is so in any network with few transactions, and in the simulator's aged stores, which have a hundredth of the real outcomes. A leaf now keeps the totals of 16 ranges until it changes.

| Kill, with the changes above | Scans in 5 s before it, all nodes | Committed during it | From 10 s after it |
|---|---|---|---|
| 50 nodes, seed 2, stopped before its audit | 6.7 s | 2.2% | 0.6% |
| The same with the cache | about 0.15 s | 94.1% | 91.5% |
| 200 nodes under the same total load, seed 1, stopped before its audit | | 13.2% | 0.3% |
| The same with the cache | | 91.7% | 100%, with a p99 of 5.1 s |

## Wrong guesses

- **A new ID should avoid a lost decision shard.** A booking's ID is in the shard of one of its records, so a booking with all its quorums never has one.
- **Redirects and route lookups.** Before the changes they were up to 6% and 13% of the message cost. They are unchanged.

## Unsolved

- **[Commits that cannot reach a lost record shard](bugs/undelivered-commit-locks-healthy-records.md)** cause most of the remaining failures.
- **[Admission closes](bugs/returning-nodes-close-admission.md)** about 11 to 18 s after the nodes return.
