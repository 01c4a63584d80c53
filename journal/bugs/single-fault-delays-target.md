# One fault kept a small network off its target for over 120 s

Simulated seconds from the end of the fault until no role reports a wait, on 13 nodes with default delays, 5 seeds before and 12 after:

| Fault of one owner | Before | After the first change |
|---|---|---|
| Killed for good | 162 to 164 | 12 to 17 |
| Restarted after 20 s | 144 to 145 | 31, its eligibility delay |
| Restarted with an empty store | 154 to 161 | 4 to 14 |
| Cut off for 20 s | 143 to 145 | 0 to 4 |

**Wrong guess:** that the return window of 150 s postponed a move, and had to be shortened. Once `status` gave reasons, they showed that no handoff followed the window.
The planner compared two selections of the same owners with `equals`, and the window had changed a flag in one of them. So every repair reported a postponed move.
It now compares the owners, and the window is unchanged.

**The second delay is real.** With 30,000 old outcomes, a substitute lacked them for 105 to 115 s. That wait saves large copies in an outage of many nodes, so it stays
for those. A copy of up to 2 MiB, in a shard whose six other owners have the outcomes, waits 36 s. That covers a node that restarts just after its replacement and then waits out its eligibility delay.
Copying such outcomes before the handoff was rejected, because it lengthens the time with six owners.
