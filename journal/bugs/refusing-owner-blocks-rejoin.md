# An owner that refuses its shard keeps a restarted owner from rejoining

**Found by** an independent, model-run test of the fixes to handoff.

**How it showed.** One of 5 nodes got an empty disk whose `--disk-limit` was too small for the shard, and
refused the copy. Another node restarted, and had not rejoined 70 s later. With 3 of 5 owners active, a kill of
one more node stopped commits for 16 s.

**Cause.** The refusing owner answers heartbeats, so it counts as draining and stays in the plan while no peer
can replace it. `HandoffPlanner` named its new incarnation, and every new incarnation has to finish its copy.
Each staging therefore failed on the refusal, and the shard had no handoff of any kind.

**Fix.** For the 20 s in which an owner is excluded after a failed copy, plans keep its old incarnation and
address, as they do for a failed owner. Its copy is then not required. It is asked again afterwards.

**Cost.** If the refusing owner later accepts the shard, it rejoins in a handoff of its own. Not measured.

**Test.** `RepairDelayScenarioTest.rejoinsAfterRestartWhileOtherOwnerRefusesShard`.
