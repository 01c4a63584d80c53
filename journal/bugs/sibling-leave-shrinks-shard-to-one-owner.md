# The leave of one sibling shrinks a shard from three owners to one

Fixed. Found by an independent, model-run test on real nodes.

**Symptom.** On three machines with `--nodes 2 --disk-limit 40M`, `leave` of one sibling left its shard one owner. So did a restart during that
command.

**Cause.** A leaving node stood for a leaving machine. The command checked once that the first node was eligible, but that node could still refuse the
copy, or restart.

**Fix.** A sibling that leaves alone tells its co-owners only that it drains (`DrainMode.LEAVE_AS_SIBLING`), which shrinks nothing. It retires once
other nodes have its shards. `QuorateNode.leave` on a sibling does the same until the first node is asked to leave.

**Cost.** If no node has room, the command fails at its timeout, and the sibling stays an owner.

**Tests.** `SiblingScenarioTest.siblingThatLeavesAloneKeepsShardUntilItsMachineCanTakeIt` and `SiblingNodeTest`.
