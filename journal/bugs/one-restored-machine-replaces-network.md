# The rollback of one machine of three replaces the network's commits

Fixed. Found by an independent, model-run test on real nodes.

**Symptom.** The founder returned to a snapshot from its time as the only node, and started cut off with `--nodes 2`. Afterwards all owners served
version 1 in place of the acknowledged version 2.

**Cause.** A shard that contains two siblings splits, and of two chains that had resumed one epoch, the longer prefix won.

**Fix.** [A prefix chooses no chain](../prefix-chooses-no-chain.md). Participants are machines, so a new sibling does not make the fork independent,
and the machine rejoins.

**Cost.** See that entry.

**Tests.** `RestoredMachineScenarioTest`.
