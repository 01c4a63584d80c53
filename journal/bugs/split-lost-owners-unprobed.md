# The lost owners of a split network are not probed

**Open.** A revived shard probes its lost owners only if their route was small. Once the founders and the survivor of a split network have left, the lost owners know no running node.
They resume and serve beside the revived shard. A model-run tester found it on real processes, and `ReturningSplitOwnersScenarioTest` has it.

Listing the owners of every lost route in `RevivalPlan` passes that test and the case on real processes. It is not applied, because its probes shift the timing of `RandomRevivalTest`,
whose seed 7 then reaches a case of [revival-half-applies](revival-half-applies.md) that the test does not excuse. The only survivor has a chosen `COMMIT` in its register, but neither
the proposal nor the receipt. The revived shard writes an aborted receipt, although its register shows the commit.
