# A fork that held a majority of the chosen owners stopped the shard

Found by an independent, model-run test of restored nodes, and reproduced in the simulator.

**Symptom.** Three nodes stop, and A is backed up. A and B run while C is down. A is restored in place, by `cp -a` or a volume snapshot, and
A and C run while B is down. When B returned, the shard stopped, although every node answered. Real nodes stopped in 4 of 4 runs, and a
restart did not help. If the two chains had ended in different epochs, the shard could serve instead, with the fork's records merged into
the chosen ones. That was [seen only in the simulator](fork-rows-join-resumption.md).

**Cause.** Both pairs resumed one epoch and chose a successor of it. B's is the earlier, and so the chosen one. A and C stopped theirs as a fork,
and deleted it only when the chosen route reported a quorum. That quorum needs C, whose fork kept it from taking its role.

**Fix.** C was never rolled back. The chosen configuration names its old incarnation, which has not voted there. So C asks the sender of the handoff,
and deletes its fork if that owner has an intact copy and C passes both rollback checks against it. The records go to `set-aside/`. C then takes the role
like any owner that has missed a handoff, and resumes it with B. No quorum rule changes, and A counts for nothing until a handoff names it.
A revival would not have used the fork either, because B has a complete copy.

**Cost.** One more round trip, only on a node that has a fork. The shard is down from B's return until the resumption, which took 20 s in the simulator and 23 s in one run on real nodes.

**Limit.** The rolled-back and the silent owners of the chosen configuration must be a minority of it, and one of the others must have become active in it.
Otherwise the shard waits for them or for `quorate recover --invite`. Before the fix, that command revived the shard on real nodes with the commits of A and B, in 1 of 1 runs.

| Rejected on paper | Why |
|---|---|
| Let the fork win, because it has a quorum | It loses the commits of A and B, of which B has the only copy. |
| Delete a fork as soon as the chosen route is known | If the chosen owners are lost, that removes the only copy that a revival can use. |
| Let rolled-back owners accept a successor with empty state | It needs a new kind of vote, and C's ordinary one suffices. |

**Tests.** `MajorityForkScenarioTest`, and three mutations. A throwaway test ran 291 random variants with 3, 5 and 7 nodes, restarts, partitions and silent owners.
Each ended with the chosen commits, and with the fork's in `set-aside/`. Those whose chosen configuration had shrunk and lacked a majority served once its silent owners were started.
