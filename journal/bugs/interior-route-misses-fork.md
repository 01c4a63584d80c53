# A client used a fork although it knew a later route inside the fork's shard

A lead from an independent, model-run test of restored nodes, reproduced in the simulator.

**Symptom.** A client knew one shard from the middle of the key space. It read another key from a fork of the root shard.

**Cause.** `RouteCache` compared a route only with the cached routes at the two ends of its shard. A reply was compared only with the route of its own key.

**Fix.** Routes and replies are compared with every cached route inside their shard.

**Cost.** The cache also keeps the set of split shards. A reply costs a few more lookups, which was not measured.

**Test.** `ReplacedConfigurationScenarioTest.clientWithRouteInsideShardOfForkGetsNoAnswer`, and its mutation.
