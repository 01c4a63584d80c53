# A stale route let one node tell the time

Suspected from the code, and reproduced in the simulator.

**Symptom.** The founder of a single-node network had split its shard before two nodes joined. It restarted cut off, with its
clock a day ahead, and a client took that as the network time.

**Cause.** The [smallest known configuration](one-node-sets-time.md) says how many clocks have to agree. The founder keeps the
route of the root shard for good, and that has one owner. A route that named only another node counted in the same way.

**Fix.** The route of a shard that has split does not count, and a node needs no second clock only if it is itself the sole owner
(`ClockSampler.showsNodeCount`).

**Cost.** The second node of a single-node network tells no time while it has no sample from another node.

**Tests.** `NetworkTimeScenarioTest`: `ignoresFounderThatSplitItsShardAlone` and `ignoresNodeThatKnowsOnlyAnotherSoleOwner`.
