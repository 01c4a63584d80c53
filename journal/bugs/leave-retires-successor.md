# `leave` retires a node that was just chosen as the only owner

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** In a network of two nodes, the owner was asked to leave, and the other node 1.5 to 3.5 s
later. The second node retired and deleted its store. The first stayed sealed, and the shard had no quorum
after a restart and three new nodes.

**Cause.** `ShardManager` ends a leave as soon as the node has no role, even if it has reported a staged copy
as ready. The sole owner chooses its successor on that report.

**Fix.** A leave also waits until the node has no copy of a shard that it does not own. Such a copy ends with
the handoff, or 20 s after the last staging request that the node accepted.

**Cost.** A leave during a copy takes up to 20 s longer.

**Test.** `LeaveScenarioTest.commitsAfterStagedSuccessorOfSoleOwnerIsAskedToLeave`.

A [narrower case](leave-retires-uninformed-successor.md) needed a second fix.
