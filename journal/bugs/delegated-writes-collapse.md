# Members' commits collapsed under overload, and their refusals were slow

**Symptom.** At 6 times the capacity, 100 members on 7 real nodes committed 4 to 6% of it. Most other calls ended as unknown after 20 s.

**Cause.** Only the delegate's own call went through [admission](../admission.md), after the member had asked every decision owner for a ticket and opened its ID.
Each shed call then cost tickets, polls, notices, resubmissions and an aborted receipt. A function asked for its ticket even before its read was admitted.

**Fix.**

1. The member waits for admission before it asks for a ticket. Without an earlier read, that request has a rank.
2. The delegate's first round takes the member's rank. The delegate's own rank, window, queries and wait are gone: it returns a rejection, and the member waits.

**Measurements.** 7 simulated nodes with a CPU slowdown of 10, seed 1, 30 s of a `put` and an `append` on new keys. A function first reads a key that it cannot lock.
Each figure is the commits that ended in those 30 s, over the rate of a closed loop: 78 to 86 a second on the LAN, and 61 to 72 with delays of 50 to 200 ms.

| Load | Before | With 1 | With 1 and 2 | Its last 20 s |
|---|---|---|---|---|
| 100 members, 5 times the capacity | 9% | 49% | 75% | 80% |
| 20 times | 8% | 20% | 63% | 69% |
| Their functions, 5 times | 44% | 53% | 77% | 83% |
| 20 times | 4% | 25% | 67% | 74% |
| 4,000 members with delays, 5 times | | 65% | 77% | 87% |
| 20 times | 7% | 24% | 58% | 71% |

With 1 alone, the delegates shed admitted calls a second time, and the nodes ran 1,900 to 4,800 aborts; with both, 40 to 270. No call ended as unknown, and none was refused from 5 s after the burst.
Refusals took 0.4 to 0.5 s at the median, and 2 to 5 s at the 90th percentile: a call that waits for admission in vain is refused late.
The last two rows were measured while owners still counted an admitted call twice as an offer, which cost the first two rows 2 to 3 points.

7 real nodes on one core, one run at 6 times a closed loop's 71 commits/s: 84 commits/s from the 15th second on, no unknown call, and refusals after 389 ms at the median.
One run at 20 times 92 commits/s, with the fourth fix of the [collapse](overload-collapse.md): 78 commits/s, no unknown call, and 379 ms.

**Not kept.**

| Change | Gain, in points of capacity |
|---|---|
| A member that knows of an overload polls its delegate every 1.2 s | -1 to 1 |
| An owner that admits less than its limit raises the next limit by up to a half | -1 to 2 for members, and -2 in one run; 7 in one run with full invites |

**What is left.** A delegate that is out of memory, or whose member is over its quota, still sends no reply. A refusal would be final only if the delegate remembered it.

**Tests.** `MemberOverloadScenarioTest`, and the members' cases of `OverloadScenarioTest` with their mutations.
