# `recover --create-empty` fails at first for a shard whose owners no node knows

**Fixed by reading, and not confirmed on real nodes.** Found by an independent, model-run test.

**How it showed.** Three machines with `--nodes 4` stop, the stores of one shard's three owners are lost, and all start. `recover --create-empty --yes` is refused, or its shard stops as a conflict and the command gives wrong advice. A later run can succeed. No data was lost.

**Cause.** By reading: `RevivalPlan.findLostEpoch` has no route of a split ancestor, so the lost epoch is 0. To a peer that caches the ancestor's route, a chain has then overtaken the revival.

**Fix.** An ancestor's route overtakes no revival without a lost epoch. The command could not take that epoch from the ancestors, because it may not know the route that a peer caches.
Any route of the shard itself or of a descendant still conflicts.

**Test.** `RevivalIdsTest` compares the routes. In 5 runs on real nodes without the fix, a node always knew the lost route, so the bug did not show. In the simulator the revival succeeded, both on three machines with 4 nodes each and on 20 nodes beside a client with the route of the root shard.
