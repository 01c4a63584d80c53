# A fork replaces the network if both resumed one epoch

Open in part. A lead from an independent, model-run test of restored nodes, reproduced in the simulator.

**Symptom.** Two of three nodes are backed up while the network is stopped. It restarts, grows to five nodes and commits. The two are restored and cut
off, and fork. When the partition ends, the fork wins, and clients read the value from before the commit.

**Cause.** Both chains have resumed the epoch of the backup, so their lists of resumptions do not show which is the fork. It was taken to be the chain with
the shorter prefix, then the one with fewer owners, and then the later one. A fork whose clocks were 10 minutes behind won.

**First fix.** Routes kept their peak owner count. A fork still won once new nodes had joined it.

**Fix.** Neither counts, clocks nor [prefixes](../prefix-chooses-no-chain.md) decide. The chains [conflict](../conflicts.md), and both stop unless exactly one is independent.
An earlier version of this file called the case of a fork that has split impossible. Its mirror run was not a restored minority, but a fork with a majority of new nodes, which may stop.

**Third fix.** A restored or cloned majority with new nodes was the only independent chain, and won. A configuration now lists the times of its last 16 resumptions,
and the chain that resumed later never prevails. The order only withholds a decision, so it stops both chains and lets no further fork win.
The cost: a restored minority stops the shard if it resumed before the network did, or if its clocks show a time before that.

Comparing addresses was rejected on paper: it tells a clone from a rollback, but not a restored majority from a restored minority.

**What is left.** A fork wins if it has a majority of new machines, a majority of the network's owners is restored, cloned or silent, and the fork seems older:
it resumed first, its clocks show an earlier time, or its time was dropped from the list or never stored. Its nodes then have the stores and messages of a network that has grown,
and whose founders were copied later. That network must keep serving.

**An attempt that was not kept.** The only fix left is that no chain prevails. With `Participants.prevailsOver` always false, the expected failure passed, and 13 cases in which only a minority is restored or cloned
stopped the network: 8 of `RivalResumptionScenarioTest`, and all 5 of `RestoredMachineScenarioTest`. The rollback of one machine would stop every shard until an operator chooses. That fault is within the promises, and the copied majority that this bug needs is not.

**Tests.** `RivalResumptionScenarioTest`. `clonedMajorityWithNewNodesAndWrongClocksDoesNotReplaceNetwork` is expected to fail.
