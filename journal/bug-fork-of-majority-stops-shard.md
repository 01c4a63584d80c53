# A fork that holds a majority of the chosen owners stops the shard

Open. Found by an independent, model-run test of restored nodes, and reproduced in the simulator.

**Symptom.** Three nodes stop, and A is backed up. A and B run while C is down. A is restored in place, by `cp -a` or a volume snapshot, and
A and C run while B is down. When B returns, the shard stops, although every node answers. No write is needed in between. Real nodes stopped
in 4 of 4 runs, and a restart of all nodes did not help. In the simulator all three roles were suspended, and nothing served 10 minutes later.
The [guarantees](../docs/guarantees.md) promise commits within 30 s of the end of any fault.

**Cause.** Both pairs resumed one epoch and chose a successor of it. B's is the earlier, and so the chosen one. A and C stop theirs as a fork
(`RoleResumer.suspendIfReplaced`), and delete it only when the chosen route reports a quorum (`EpochProber.handleProbe`, `ForkGuard.deleteForks`).
That quorum needs A or C, which have no role in the chosen configuration. So each side waits for the other.

**Way out.** `quorate recover --invite` offers a revival from B's copy. It was not run to its end.

**Design for a fix.** Not implemented or modelled.

1. A suspended owner of the chosen configuration counts a named co-owner that answers with a stopped fork of that shard as *rolled back*.
   That co-owner first records durably that it will never vote in the fork again, nor as its old incarnation in the chosen epoch.
2. Once every other owner has answered so or has been merged, the owner proposes a successor, with a resumption in its route. The rolled-back owners
   accept it with empty state. A silent owner prevents this step, because it may hold commits or a successor that the proposer lacks.
3. The rolled-back owners set their rows aside and copy the shard from the proposer. The existing probe then deletes the fork.

The fork's commits end in `set-aside/`, as in [any fork](bug-fork-deletes-commits.md). A commit of A and B is on B, and survives.

| Rejected on paper | Why |
|---|---|
| Let the fork win, because it has a quorum | It loses the commits of A and B, of which B has the only copy. |
| Delete a fork as soon as the chosen route is known | If the chosen owners are lost, that removes the only copy that can serve. A and C would still have no role in the chosen configuration. |

**Tests.** `MajorityForkScenarioTest.commitsAfterOwnerReturnsToForkOfMajority` is expected to fail. `commitsAfterOwnerReturns` is the same run without the restore.
