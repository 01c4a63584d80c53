# A fork replaces the network if both resumed one epoch

Open in part. A lead from an independent, model-run test of restored nodes, reproduced in the simulator.

**Symptom.** Two of three nodes are backed up while the network is stopped. It restarts, grows to five nodes and commits. The two are restored and cut
off, and fork. When the partition ends, the fork wins, and clients read the value from before the commit.

**Cause.** Both chains have resumed the epoch of the backup, so their lists of resumptions do not show which is the fork. It was taken to be the chain with
the shorter prefix, then the one with fewer owners, and then the later one. A fork whose clocks were 10 minutes behind won.

**First fix.** Routes kept their peak owner count. A fork still won once new nodes had joined it.

**Fix.** Neither counts, clocks nor [prefixes](../prefix-chooses-no-chain.md) decide. The chains [conflict](../conflicts.md), and both stop unless exactly one is independent.
An earlier version of this file called the case of a fork that has split impossible. Its mirror run was not a restored minority, but a fork with a majority of new nodes, which may stop.

**What is left.** The network has grown from three to five nodes, and a copy of its founders starts. Or it has kept its three nodes, and new nodes join copies of them.
Both runs give all nodes the same stores and messages, with the sides swapped. The first keeps serving, so the fork wins the second.
A majority of the network is then cloned or restored, which is outside the fault model.

**Tests.** `RivalResumptionScenarioTest`. `clonedMajorityWithNewNodesDoesNotReplaceNetwork` is the second run, and is expected to fail.
