# A revival of an empty shard sometimes stayed closed (fixed)

At 66fb472b, `RecoveryCommandsTest#emptyShardIsClosedUntilImportAndHalfAppliedKeysAreListed` failed once in a full run. Six more runs passed, and so did 139 of 140 that ended after `recover`.
The test stops all 7 owners of a shard of a new network of 12 nodes.

| Run | Symptom |
|---|---|
| The full run | The shard was merged, and `settleShards` had not returned about 2 minutes later. |
| One of the 140 | The revived shard stopped because of a conflict, and `recover` exited with 1. Its plan had epoch 6, with 7 of 7 owners missing. |

**Cause.** The command took each route from its bootstrap node and from the roles that nodes held. If all owners stopped just after a handoff, only a former owner's pointer or a node's cache had the last route.
The plan's lost epoch was then too low, so that route conflicted with the revival (`RevivalIds.hasOvertaken`).

| Node that has the route | Result |
|---|---|
| A former owner | It reports the conflict, and the revived shard stops. |
| The new owner | Its cache keeps that route, so it ignores its own handoff and elects for ever. `FINISH` had no timeout. |

A sweep of 170 simulated stops during the growth of a network failed 3 times. `StaleRevivalPlanScenarioTest` forces both results. The failed full run left no state, so its cause is inferred.
The first guesses were wrong: no replica contested the revival, and `OVERLOAD_DELAY_MILLIS` counts only co-owners, of which a revived shard has none.

**Fix.**

- If a shard has no quorum, the status asks every node for a later cached route. That is one more small request to each node, for at most 256 shards.
- A node that has such a route refuses the revival before any fence.
- A step that stays pending for 60 s with no record raised fails the command. A merge has the timeouts of its pulls.
- The handoffs of a revival need no lookup, no staging and no free turn. The opening after an import no longer waits for an overload to end.

The changed timing exposed a third cause, in `LateAdoptionScenarioTest`. After `--keep`, a stale route of the other branch made an old pointer of the new owner count as a fork.
That node then took no role in its own successor. A fork no longer keeps a node out of the successor of a configuration whose state it holds.

That exception is not in a model. The rule keeps a fork's rows from reaching the chosen chain through the new role, and the exception adds no such path:

1. `learnHandoff` has checked that neither the predecessor nor a successor is a known fork.
2. `holdsState` means that the predecessor is activated here and not suspended. Exactly such a replica is a source of its successors' copies (`RevivalFences.findSourceReplica`).
3. A node has one set of rows, and the successor's shard lies within the predecessor's. Every row that the new role could pass on is therefore one that the other new owners may already merge from this node.
