# A fork replaces the network if both resumed one epoch

A lead from an independent, model-run test of restored nodes, reproduced in the simulator.

**Symptom.** Two of three nodes are backed up while the network is stopped. It restarts, grows to five nodes and commits. The two are restored and cut
off, and fork. When the partition ends, the fork wins, and clients read the value from before the commit.

**Cause.** Both chains have resumed the epoch of the backup, so their lists of resumptions do not show which is the fork. It was taken to be the chain with
the shorter prefix, then the one with fewer owners, and then the later one. A fork whose clocks were 10 minutes behind won.

**Fix.** No chain prevails. Two chains that have resumed one epoch [conflict](../conflicts.md), and both stop with their rows until `recover --keep`. The lists of participants, and the rejections that a winner
recorded, are gone. Rejections that 0.3.0 has stored still hold, because their forks have been deleted.

**Cost.** A restored minority now [stops the network](independent-fork-stops-shard.md) too, if its volume snapshot is from an epoch that the network has resumed, and if it was cut off for long enough to resume.
The snapshot of one founder from its time as the only node can then stop every shard. 13 scenario cases that had asserted continued service now assert the stop, that nothing is set aside, and service after `--keep`.
The random runs excuse every such stop as that known issue: 8 of 1,000 seeds, where it was 1 of 4,000.
Such stops exposed [two](fork-outlives-revival.md) further [bugs](conflict-misses-overlapping-shards.md). A snapshot from an epoch that ended by an ordinary handoff still stops nothing.

**Rules that failed.** Each let some fork win.

| Rule | The fork that won |
|---|---|
| The higher peak owner count | One that new nodes had joined |
| The shorter [prefix](../prefix-chooses-no-chain.md) yields | One machine whose siblings had split its shard |
| The only *independent* chain, a majority of whose owners has run in no other | A restored or cloned majority with new nodes |
| The same, unless it resumed later | The same, if it resumed first or its clocks were behind. Its nodes have the stores and messages of a network that has grown, and whose founders were copied later |

The last rule was kept for a while, because a restored minority is within the promises and a copied majority is not. That put an outage above lost commits.

**Not built.** Addresses would tell a clone from a rollback, but not a restored majority from a restored minority. A chain that has stored nothing since the common epoch could yield without loss,
which needs a stop of both chains and a quorum's proof first.

**Tests.** `RivalResumptionScenarioTest`, above all `clonedMajorityWithNewNodesAndWrongClocksDoesNotReplaceNetwork`, and `RestoredMachineScenarioTest`. In the model Conflict, `IndependentChainPrevails` sets a chain aside.
