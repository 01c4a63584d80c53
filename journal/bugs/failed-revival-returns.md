# Lost owners that return after a revival

A model-run tester found both cases on real processes. `ReturningOwnersScenarioTest` has them.

**Fixed: nobody told them.** A revived configuration had no former owners to probe. Once its first owner had left, the lost owners of a three-node network knew no running node.
They resumed and served beside the revived shard, with no partition. It now inherits the list, and adds the lost route's owners.

**Open: a revival that never opened still wins.** Its owner stops after the merge, and `recover` fails. The operator starts the lost owners, which resume and commit. When the first node returns,
its route replaces theirs. `recover` says to start or erase that node first, which is no fix.

An untried fix: an owner that restarts with an unopened revival repeats the loss check before it shows its route, and drops the revival if the lost chain has a quorum.
That has to undo its merged fences, while other sources may already spread the route, so it needs a model.
