# A fork replaces the network if both resumed one epoch

Open in part. A lead from an independent, model-run test of restored nodes, reproduced in the simulator.

**Symptom.** Two of three nodes are backed up while the network is stopped. It restarts, grows to five nodes and commits. The two are restored and cut
off, and fork. When the partition ends, the fork wins, and clients read the value from before the commit.

**Cause.** Both chains have resumed the epoch of the backup, so their lists of resumptions do not show which is the fork. It was taken to be the chain with
the shorter prefix, then the one with fewer owners, and then the later one. A fork whose clocks were 10 minutes behind won.

**First fix.** Routes kept their peak owner count. A fork still won once new nodes had joined it.

**Fix.** Neither counts nor clocks decide. With equal prefixes the chains [conflict](../conflicts.md), and both stop unless exactly one is independent.

**What is left.** Each pair of runs gives all nodes the same stores and messages, with the sides swapped. The first run must keep serving, so the fork wins the second.

1. The network has split since the backup, and two founders are restored. Or the fork has split, and the network has not.
2. The network has grown from three to five nodes, and a copy of its founders starts. Or it has kept its three nodes, and new nodes join copies of them.
   A majority of the network is then cloned or restored, which is outside the fault model.

**Tests.** `RivalResumptionScenarioTest`. `forkThatHasSplitDoesNotReplaceNetwork` and `clonedMajorityWithNewNodesDoesNotReplaceNetwork` are the second runs, and are expected to fail.
