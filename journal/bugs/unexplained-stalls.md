# Stalls on contended keys, after uploads and of exports

**Found by** [independent fault checks](../fault-tests.md), and a review of [clocks](../clocks.md).

**How it showed.** Contended keys stalled for up to 3.5 s with no fault. All calls stalled for 6 s after a
burst of uploads. One export failed beside pauses and restarts. A client whose network time is more than 2
hours beyond the horizon loses a call.

**Contended keys: fixed.** [One missing wait notice](../booking-tail.md#stalls-on-contended-keys) had been added, but a deadlock remained.
With 24 clients on 12 accounts and 12 ledgers, 4 of 6 simulated runs of 10 s had a stall, and calls of 2 s or more. A dump of the locks
showed the same cycle each time. An old attempt's append waited for a young one that had all its locks. That one waited for the append of a
third, which needed a record of the first. Appends that have all their locks get notices by timestamp, and the third was older than its waiter,
so nobody got a notice. Only the limit for long waits ended the cycle. An attempt that still collects locks now also gets a notice from a younger
append that has all of its own, and gives way if it is behind an older one. In 8 runs the longest call then took 1.1 s. The cost is that such an attempt
may give way with no cycle; those runs committed 806 to 949 calls, against 548 to 780.

**After uploads: no longer shown.** It was the final delta of a split by size ([admission](../admission.md)), which
[now leaves its backlog to a comparison](handoff-backlog.md) after 2 s. In the simulator, with 25 MB in values of 250 kB, 7 nodes and links of
5 MB/s, the slowest small commit during the splits took 1.0 s. The original burst was 300 MB on real nodes, and was not repeated.

**The export: no longer shown.** It used a Java call that did not start over when owners with its snapshot restarted. That call
[now starts over](../../docs/import-export.md). In the simulator, an export finishes while three of seven owners pause and three restart. The original
run was not traced, so its cause is inferred.

**Beyond the horizon: no longer shown.** The first call of a client whose network time is 3 hours or a year ahead commits; see
[stale-network-time-aborts-call](stale-network-time-aborts-call.md).

**Tests.** `StallScenarioTest` has each case. `detectsDeadlockThroughAppendThatHasAllItsLocks` fails without the fix.
