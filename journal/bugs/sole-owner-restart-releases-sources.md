# Two restarts of a revived shard's only owner deleted the other copy

**Found by** a review of the fixes to revival, from the code. Reproduced in the simulator.

**How it showed.** Two of five owners survived, so the revived shard stayed at one owner. That owner restarted twice, and the source deleted its rows.
The owner then failed, and a second revival had nothing to merge.

**Cause.** A source took epoch +2 as proof that the shard had grown. Each restart of a sole owner also raises the epoch.

**Fix.** A source that is not draining also keeps its fenced role while the known route has one owner.

**Cost.** The source's disk space, for at most 10 minutes after the role's last use or the node's start.

**Left.** That limit is unchanged. A network of two nodes then has one copy, as it has without a revival, and the source never has the revived shard's later commits.

**Tests.** `RevivedSourceRetentionScenarioTest`, and its mutation.
