# repair-deletes-unreplaced-store

Found by a review of every deletion of rows and stores, and shown in the simulator.

**Symptom.** Four of a shard's seven owners restarted with empty stores, as they do after damage. The shard
had no quorum. A node that became an owner of another shard counted as repaired, and so would delete
`damaged-*`, which may have the last copy of a commit.

**Cause.** `NodeStateMachine.isRepaired` looked only at the roles in the new store.

**Fix.** A node is not repaired while the latest known route of a position gives it a role that it lacks.
Each check looks such a route up again: without that, a stale route kept a healthy node's files.

**If nobody knows the route** (`repair-deletes-last-damaged-copy`, a lead of an independent, model-run test). All seven owners of a shard were damaged, and all 40 nodes restarted.
One of the seven counted as repaired 5 s later. A node now also waits until an active owner of every shard has confirmed its route (`OwnerSweep`).

**Cost.** One lookup for each shard, one after the other, once for each start with damaged files. Those files stay while any shard has no active owner.

**Tests.** `DamagedStoreRepairScenarioTest`.
