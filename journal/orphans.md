# Orphans that one owner knows

## Problem

In [the hour at full scale](full-scale.md#the-hour), two IDs had no receipt 30 s after a partition.
A decision owner writes a receipt only for an ID that it has heard of. If the lock requests reached
record owners alone, those have to tell it, and they stopped asking when they lost the lock.

## Options

| Commit | An owner asks | Result |
|---|---|---|
| d8d470d | For 15 s from the grant, and while it holds the lock in an active role | The hour's two IDs |
| 265f20f | For 15 s after it last held the lock | Fixed that case only. It lost the ID if the decision owners stayed unreachable for longer, or if the node was replaced while stopped |
| dc96d48 | Until it gets an answer, and also about the locks that it finds at its start | Chosen. It exposed the starvation below |

Storing the ID after its lock is gone would also cover a restart at that point. It was not built then: it
needs a table of its own, and `resolveOutcome` aborts such an ID at once.

## On real processes

A driver outside this repository cut 3 of 14 nodes off for 61 s, and left orphans that each had a
lock on one of those nodes alone. Cells give the orphans with no receipt 30 s after the last heal.

| Variant | d8d470d | 265f20f | Asking until answered |
|---|---|---|---|
| The partition heals at once | 0 of 360 | 0 of 120 | 0 of 120 |
| The same, and the owner cannot regain its shard | 90 of 120 | 0 of 120 | 0 of 120 |
| The owner learns of its replacement over 20 s before it reaches the decision owners | 120 of 120 | 120 of 120 | 0 of 120 |
| The owner is killed, and restarts at the heal | 120 of 120 | 120 of 120 | 0 of 120 |
| The owner restarts after it has deleted the lock | not run | not run | 120 of 120 |

The last column held at both fb0f34b and b0fe838. The last row was
[fixed later](bugs/orphan-forgotten-at-restart.md).

**Wrong guess: that the replacement alone explained the hour.** In a small network the owner regains
its shard within about 7 s, and asks again. The defect also needs a slow handoff back, which is
plausible for 2 of the hour's orphans but was not observed.

## Sharing the window

An owner runs 128 queries at a time. With 1,024 orphans of a shard that has no quorum, in the
simulator:

| Choice of the next query | Orphans of an available shard | Requests/s to the other shard |
|---|---|---|
| Any waiting one | 5 of 20 unsettled after 30 s, 2 after 60 s | 3,123 |
| A random shard's, with turns of 10 s within one shard | 20 settle in time; 229 of 2,048 do not | 1,600 to 1,700 |
| That of the shard with the fewest running | 2,048 settle in time | not measured |

Equal chances to start were not enough, because an answered query frees its part of the window in
milliseconds and an unanswered one keeps it for seconds. The queries to a dead shard still never
end. A sender is charged only while the lock exists, so they do not get it refused.

## Checks

Random runs now demand a receipt after one grant by a node that has not restarted since. That found
nothing in 3,000 seeds of 265f20f, so the scenario tests are the evidence: three cases of
`UnpromptedAbortScenarioTest` fail at that commit.
