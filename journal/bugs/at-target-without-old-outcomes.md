# `at_target` is true while an owner lacks the old outcomes

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After a disk of one of 3 nodes was replaced, `at_target` was true 95 s before the new owner
had the old outcomes. A second node was then stopped, and an old ID without a receipt stayed unknown for 116
s.

**Cause.** The client's `ShardMap` ignored the `lacks_outcomes` that each owner reports.

**Fix.** Such an owner does not count as at target.

**Cost.** After a repair, `at_target` comes later by the deferral of up to 100 s and the copy of the outcomes.

**Test.** `RepairScenarioTest.shardIsAtTargetOnlyAfterBackfill`.
