# IDs settled late after a regional outage

**Found by** the benchmark profile `regional` on 400 nodes.

**How it showed.** The first run had 87 violations and 10,502 remaining locks. After [several changes](../regional-faults.md), 1 of 311,359 IDs still settled late, for no known reason.
Runs on idle processors never showed it. It returned once on 50 real nodes whose processors were saturated, where the killed nodes took 45 s to start again.

**Cause,** from simulated traces of a long kill on overloaded nodes. An owner that aborts a silent ID names the nearest decision owner as the learner, and a failed owner keeps its last round trip.
The quorum accepted the abort, and its coordinator told only that learner. Nobody stored the receipt until a recovery had found the outcome again, which took about 10 s in the windows of overloaded owners.
All three late IDs that were traced had an accepted abort without an announcement. The run on 400 nodes left no trace, so its one ID may have had another cause.

**Fix.** The coordinator announces an aborted receipt to every decision owner, as it does any other commit. That deletes a special case.

The table has one run each: `simulate --scale 0.02 --duration 90s --warm-up 10s --seed 1` of `standard` with a kill of 30% from second 10 for 70 s.

| `--cpu-slowdown` | Late IDs before | After | Slowest settlement after, s |
|---|---|---|---|
| 12 | 0 | 0 | 22.5 |
| 20 | 5 | 0 | 22.9 |
| 30 | 36 | 0 | 26.1 |

**A second cause** showed when a partition preceded the kill. The resolver itself was killed after the owners had accepted its abort, and they waited for two of its recovery delays, which reach 6 s for a repeated abort.
That delay protects a slow coordinator, who has no part after the accept, so the owners now wait for at most two of their own round trips. Seed 3 at a slowdown of 25 went from 3 late IDs to none, and seed 2 at 30 from 2 to 1.
In that last one a shard had only its bare quorum, on nodes that could answer 12% of the bookings, and each abort outlasted its recovery delay. It belongs to [slow-quorum-inherits-orphans](slow-quorum-inherits-orphans.md).

**Cost.** Six more messages for each aborted ID. The share of answered bookings in those runs did not fall at slowdowns of 12 and 20.

**Tests.** `UnpromptedAbortScenarioTest#storesAbortWithoutRecoveryIfItsLearnerIsSilent` and `FailedResolverScenarioTest#recoversAcceptedProposalWithoutWaitingForSlowCoordinator`, each with a mutation.
The lossy runs of the latter class no longer killed the mutation of [failed-resolver-delays-abort](failed-resolver-delays-abort.md), which now has a scripted test.

**Earlier attempts to reproduce it** had too little load or too short an outage: `regional` on 25 and 50 real nodes, whose kills took 2 or 3 nodes, 400 simulated nodes at 7.5% of the load, and a kill of 9 of 20 at a slowdown of 10.
[Recoveries that wait for a lost shard](dead-shard-starves-recovery.md), [a backlog of aborts](declines-delay-settlement.md) and [of orphans](orphans-exceed-settlement-capacity.md) were fixed on the way.
