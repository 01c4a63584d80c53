# `recover --create-empty` fails at first for a shard whose owners no node knows

**Open.** Found by an independent, model-run test.

**How it showed.** Three machines with `--nodes 4` stop, the stores of one shard's three owners are lost, and all start. `recover --create-empty --yes` is refused, or its shard stops as a conflict and the command gives wrong advice. A later run can succeed. No data was lost.

**Cause.** By reading: `RevivalPlan.findLostEpoch` has no route of a split ancestor, so the lost epoch is 0. To a peer that caches the ancestor's route, a chain has then overtaken the revival.

**Fix to try.** Take the lost epoch from the ancestors' routes too.

**Test.** None. In the simulator the revival succeeded, both on three machines with 4 nodes each and on 20 nodes beside a client with the route of the root shard.
