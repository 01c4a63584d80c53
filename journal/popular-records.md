# The queue of a popular record

## Problem

Members who book one calendar twice a second waited 12 s, and a quarter of them were refused, often only after 19 s. Under Zipf 0.9, bookings with none of the 10 busiest keys had a p99 of 5.3 s.
Three causes showed in the simulator:

- A waiter estimated each turn in the queue as 4/3 of its own round trip, or 0.5 s. A member's turn takes 0.8 s, and the four locks at the head were not counted.
- A member that vanished in the queue kept its position for 12 s, and so used a turn.
- An attempt locked its other records behind three predecessors, and a declared update took an exclusive lock whenever no shared one happened to be there.

## Changes

`simulate --scale 0.007 --warm-up 8s`, seed 1. The calendar has `--rate 3 --duration 80s` and about 95 or 300 live callers, so its figures vary by about a tenth between nearly equal builds. Each row includes those above it.

| Calendar | 2/s: committed; median; median refusal | 5/s: commits/s; median; p99 of refusals |
|---|---|---|
| Before | 77%; 12.3 s | 0.89; 17.0 s |
| The same rules, with other timers | 85%; 12.2 s; 0.8 s | 0.96; 17.0 s; 19.0 s |
| A silent member leaves the queue | 77%; 15.6 s; 18.0 s | 1.00; 17.7 s; 18.9 s |
| Owners measure the turn | 77%; 8.8 s; 0.6 s | 0.98; 9.9 s; 1.1 s |
| Waiters hold nothing else, on contended keys | 99%; 3.9 s; 0.7 s | 1.30; 10.0 s; 2.4 s |

A third of the callers vanish, and two fifths of those still commit, which the rates leave out. The first change alone is within the spread.

| `lending-skewed --rate 30 --duration 40s`; p50 / p90 / p99 in s | With one of the 10 busiest keys | The other 400 |
|---|---|---|
| Before | 3.4 / 10.8 / 17.4 | 0.96 / 2.88 / 5.3 |
| The first two changes | 3.5 / 10.8 / 16.3 | 0.96 / 3.04 / 9.4 |
| A queued attempt locks its other keys behind one predecessor, not three | 3.6 / 7.9 / 12.3 | 0.94 / 2.91 / 7.8 |
| A first attempt is denied behind two | 2.5 / 9.2 / 17.9 | 0.96 / 2.02 / 5.9 |
| An update skips its read lock beside any other lock (not kept) | 2.3 / 7.1 / 16.7 | 0.95 / 2.17 / 5.6 |
| It skips it for 3 s after any commit (not kept) | 1.6 / 5.9 / 13.6 | 0.95 / 1.57 / 4.2 |
| **Denied and skipped only on contended keys;** seeds 1 and 2 | 1.6 / 7.8 / 13.5; 1.4 / 4.1 / 8.8 | 0.98 / 1.72 / 3.3; 0.97 / 1.47 / 2.4 |

The unconditional rules would cost ordinary traffic. By calculation, 0.5% of the bookings of `standard` meet two locks on one key, and 30% of those of `lending-rights` update a key within 3 s of its last commit.
A key is therefore *contended* only after repeated collisions, which happens above about 0.3 requests a second.

## Split votes

On 1,000 nodes, 3.5% of the pairs that started within 100 ms on one key needed a second attempt. The owners had split between them, the winner was slow, and the loser took its overdue notice for a deadlock.
The loser now waits for one more retransmission if a majority has it behind on that key. With four times the contention of `standard` and `--cpu-slowdown 8`, suspected deadlocks fell from 16.3 to 9.8 in 1,000 bookings, and p99 from 3.5 to 3.2 s, in one run.

## What stands in the way of 2 commits a second

A turn is the time from one round 2 to the next. On 1,000 nodes the waiter has its record 0.58 s after the rival's round 2, which is three one-way delays, and a member's function adds a round trip to its delegate.

| Option | Why not |
|---|---|
| The waiter counts the rival's proof itself, in 0.47 s | The owners of the rival's other keys would have to reach a phone that has never contacted them. A revival could also undo a commit that no owner knows. |
| The function runs on the rival's uncommitted write | It would see a value that may never commit. |
| A waiter overtakes a rival that is itself blocked | By calculation it delays the rival by more than it gains, unless the two start within 150 ms. |

A procedure has no phone in the turn, and slots as separate keys have no queue.
