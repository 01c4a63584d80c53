# The lost owners of a split network were not probed

**Fixed.** A revived shard probed its lost owners only if their route was small. Once the founders and the survivor of a split network had left, the lost owners knew no running node.
They resumed and served beside the revived shard. A model-run tester found it on real processes, and `ReturningSplitOwnersScenarioTest` has it.

`RevivalPlan` now lists the owners of every lost route. The added probes exposed [another bug](revival-aborts-chosen-commit.md).
