# A slow resumption delayed an abort past 30 s (fixed)

Found by random seed 440964 at 7ce5e42f (`late_settlement`). One of three owners was lost before a joining owner had its copy, and the other two restarted, one at a new address.

| Seconds after the last fault | Event |
|---|---|
| 5 to 6 | The two owners find each other. |
| 17 | The first has waited 10.5 s for the silent owner, and resumes. |
| 22 | The joining owner has copied, and has waited its own 3.5 s. |
| 24.5 | The next epoch serves. |
| 32.5 at the earliest | `ReceiptTimers` has given the ID's call 8 s to show that it still runs. |

Not built: count those 8 s from the node's start, and note the lock requests that reach a suspended role. A client that is looking up a route sends none, so its running call could be aborted.

Seed 711274, at about 92784a6b, fits the same sum. All nodes lost power at 19.8 s, the shard served again by 35 s, and no abort had started at 50 s.
Its ID was dated 37.8 s by a fast clock, so it counts as new, and gets 15 s in place of 8. The timers themselves were not traced.

**Fix.** The first active successor of a resumption starts those aborts at most 22 s after a majority first answered. In the scenario the shard serves after 22.4 s, and the abort had ended after 31.6 s.

**Cost.** A call that runs through the restart, with a timeout above the default, has less than 8 s to return if the resumption takes over 14 s. It may then be refused as aborted.
A resumption that itself takes about 30 s is [interrupted-handoff-resumes-twice](interrupted-handoff-resumes-twice.md).

**Test.** `InterruptedHandoffScenarioTest#abortsVanishedIdWithinBoundOfRestartOnSlowestLinks`, also with a postdated ID. The two seeds were not replayed.
