# IDs settle late after a regional outage

**Found by** the benchmark profile `regional` on 400 nodes.

**How it showed.** There were 87 violations and 10,502 remaining locks, and 70% of the bookings committed
after the kill. [Regional faults](regional-faults.md) has the changes since then, after which a run on 400
nodes had one violation.

**Cause.** That of the remaining violation is unknown. [Recoveries that wait for a lost
shard](bug-dead-shard-starves-recovery.md) and [a backlog of aborts](bug-declines-delay-settlement.md) delay
outcomes in the same way, but neither was shown to be its cause.

**Partly fixed** by those changes.

**Test.** None of its own. Two simulated runs of 240 s on 50 nodes were stopped after 12 and 15 minutes on
shared cores, with no result.
