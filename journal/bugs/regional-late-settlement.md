# IDs settle late after a regional outage

**Found by** the benchmark profile `regional` on 400 nodes.

**How it showed.** There were 87 violations and 10,502 remaining locks, and 70% of the bookings committed
after the kill. [Regional faults](../regional-faults.md) has the changes since then, after which a run on 400
nodes had one violation.

**Cause.** That of the remaining violation is unknown. [Recoveries that wait for a lost
shard](dead-shard-starves-recovery.md) and [a backlog of aborts](declines-delay-settlement.md) delay
outcomes in the same way, but neither was shown to be its cause.

**Partly fixed** by those changes, and by [a limit on orphans](orphans-exceed-settlement-capacity.md). It has not run on 400
nodes since. These runs of 240 s had 8 cores for all nodes and clients, which other jobs also used:

| Build | Profile, scale | Late settlements | Locks left | Remark |
|---|---|---|---|---|
| acc9f95 | `regional`, 0.05 | 0 | 0 | The cores were saturated throughout: 30% committed, and the kill took only 3 nodes |
| Without the report of released attempts | A kill of 40%, 0.025 | 9 | 0 | See [the failed attempt](dead-shard-locks-healthy-records.md) |
| With the changes of 84a4d9fc | A kill of 40%, 0.025 | 0 | 0 | 6 of 11 shards lost their quorum; calls were refused for about 20 s after they returned |
| The same | `regional`, 0.025 | 0 | 0 | The kill took 2 nodes |

`hot-record --guarded --scale 0.01` had no violation on acc9f95 or with those changes. Both refused about a third of the bookings.

In the simulator at 9f64addc, one run of 240 s with the partition and a kill of 40% of 50 nodes had no violation in 39,199 transactions, and left no lock.
Runs of `regional` on 100 and 400 nodes were stopped unfinished.

**Test.** `SettlementReportTest` runs a kill and a partition on 20 simulated nodes. No test shows the violations on 400 nodes.

At 604dcfdf, one simulated `regional` on 400 nodes at `--scale 0.03` had no violation and left no lock. That is 7.5% of the load of the failed run.
At 41e12a85, a simulated partition and a kill of 9 of 20 nodes, at a CPU slowdown of 10, had no violation in 14,448 transactions and left no lock. That took 4 minutes, so no test searches seeds.

**Open conditions.** When a quarter of 400 nodes failed, an ID settled late: 1 of 311,359. The cause is not known.
