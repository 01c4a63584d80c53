# repair-deletes-unreplaced-store

Found by a review of every deletion of rows and stores, and shown in the simulator.

**Symptom.** Four of a shard's seven owners restarted with empty stores, as they do after damage. The shard
had no quorum. A node that became an owner of another shard counted as repaired, and so would delete
`damaged-*`, which may have the last copy of a commit.

**Cause.** `NodeStateMachine.isRepaired` looked only at the roles in the new store.

**Fix.** A node is not repaired while the latest known route of a position gives it a role that it lacks.
Each check looks such a route up again: without that, a stale route kept a healthy node's files.

**What is left.** The node must have heard of the route. If no surviving node tells it, as when all
owners of the shard are damaged, nothing in the new store names the shard. That case was not tested.

**Tests.** `DamagedStoreRepairScenarioTest`.
