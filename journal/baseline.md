# The baseline

## Problem

Later versions are measured against the first design: two read rounds, and a coordinator that
finishes its own commit. It must pass `standard` at scale 0.1 for 300 s, and the same with every
node replaced.

**The tag `baseline` is 92a2f4c.** It is 957a893, one of the last commits with that design as the
default, plus the fixes below. The defaults had moved on before the churn test passed, so the commit
is on a side branch that main has merged. Up to 9fd4c0e, `--protocol` selects each of its options.

## Figures

`quorate bench --scale 0.1 --duration 300s` on 13 machines of 8 cores, one run each:

| | `standard` | `standard-churn` |
|---|---|---|
| Committed | 59,582 of 59,584 | 60,047 of 60,077 |
| Violations | 0 | 0 |
| Longest settlement of a vanished coordinator's transaction, s | 17.9 | 25.4 |
| Vanished before any owner granted a lock, so with nothing to settle | 5 | 10 |
| Booking p50 / p99, ms | 1,828 / 6,761 | 2,529 / 10,908 |
| Commit p50 / p99, ms | 826 / 1,078 | 896 / 2,888 |
| Original nodes replaced | 0 | 100 |
| Commits that spanned an epoch change | 0 | 20,131 |
| Node CPU per booking, ms | 98 | 113 |

The model predicts 1,750 / 7,000 ms for `standard`. Under churn, each shard has a handoff about every
25 s, and each pauses it for a second or more.

With the fast defaults (7ab1a41), the same churn run committed all 59,799 bookings, at 1,382 / 6,061
ms, with no violation. It replaced all 100 nodes, and 11,085 commits spanned an epoch change.

On one machine of 32 cores, alternately, three runs of 60 s each:

| Commit | Committed | Booking p50, ms | Booking p99, ms | Node CPU per booking, ms |
|---|---|---|---|---|
| 957a893 | 99.1% to 99.9% | 2,364 to 3,971 | 9,936 to 17,212 | 81 |
| 60c310b, the fast defaults | 100% | 1,044 to 1,092 | 2,463 to 2,760 | 74 to 75 |

The first design saturated that machine: its load generator ran 1.3 to 4.6 s late at p99.

## Late settlements under churn

Every violation below was a `late_settlement`: no commit was lost or split, and no lock was left.

| Design | Machines | Duration, s | Replaced | Committed | Violations | Start lag p99, ms |
|---|---|---|---|---|---|---|
| First | 8 | 300 | 94 | 92.7% | 103 | 129 |
| First | 8 | 600 | 100 | 99.5% | 23 | 70 |
| Fast defaults | 8 | 300 | 100 | 99.98% | 6 | 87 |
| Fast defaults | 8 | 600 | 100 | 97.4% | 134 | 220 |
| Fast defaults, traced; one machine lost 30% of its CPU time to its host | 8 | 300 | 91 | 92.3% | 257 | 239 |
| First, with turns, cached digests and fewer lookups | 13 | 300 | 100 | 99.94% | 0 | 6 |

The last row changed the code and the machine count together, so it does not separate them.
`UnpromptedAbortScenarioTest` does: it fails with the old timers, with no CPU limit.

- **Machines killed their nodes independently** at first, and three runs lost a quorum. A kill now
  waits until 5 other owners of each of the node's shards answer.
- **Wrong guess: that the late transactions were known only to a node that died.** The expected
  count, about 7 a run, matched the third row. But 4 to 22 running owners had granted each a lock.
  The exemption that the observer got for that guess was weaker than promise 4, and main has dropped
  it. Neither run of the tag used it.
- **The cause was a livelock among the decision owners.** A trace of every timer showed that 274 of
  277 missing receipts had a timer that fired in time. The owners started 0.8 s apart, and an abort
  took longer than that, or a handoff made all timers overdue at once. Their attempts split the
  receipt's locks. With only 4 or 5 owners active none got a quorum, and each retried for 10 s.

| Option | Result |
|---|---|
| Each lock request restarts the other owners' timers | The design before that. A resolver that died, or received nothing, postponed the others by 20 s |
| Aborts that do not conflict, or one attempt ID that all owners share | Not built: both change what may end a lock, for a problem of progress only |
| Turns of one attempt, with no start while the receipt is locked | Ended the livelock. But three owners that could send and not receive each blocked a turn until its recovery, which missed 30 s on slow links |
| The same, with every decision owner as a backup (chosen) | Such an owner's attempt commits without it |
| Start after 20 s, the default timeout of a call | The last row above: one receipt was missing at 28 s and present at 30.4 s |
| Start after 15 s (chosen) | 25.4 s at most. It aborted 1 live call in 60,077, which had been waiting for more than 15 s |

Two more changes cut the load that made aborts slow. Neither was measured alone on real nodes.

- Each owner scanned its shard for each of 12 comparisons in a handoff. `BucketDigests` now shares
  one scan among them.
- Slow replies prompted 2.4 route lookups per booking, with 46 queries. A lookup that confirms an
  unchanged route pauses the next for 2 s in the tag. **That did little**: the first design still made 3.0
  under churn, because every node asks about orphans in every shard. [Datagrams](datagrams.md) has
  the change that removed most of them, and main has dropped the pause.

A last gap came from random simulation: when a rival's commit or a handoff removed an orphan's only
lock, its owner stopped asking, and no node wrote a receipt. It now asks for 15 s in any case.
