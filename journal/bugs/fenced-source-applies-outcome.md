# A source of a revival applied a commit that the revived shard had abandoned

A lead from the work on [rejoined-source-keeps-old-chain](rejoined-source-keeps-old-chain.md), reproduced in the simulator.

**Symptom.** Three of five owners committed a write and were cut off. The two survivors had only its lock. The lost owners became reachable
after the revival's merge, and one survivor asked them for the lock's outcome. The ID resolved as `ABORTED` in the revived shard.
That survivor then joined the shard with the written version, and repair copied it to another owner.

**Cause.** A role with a fence took no repair, but it still applied outcomes. The confirmation then marked its rows as merged, although
they had changed since the merge. The node also cached the `COMMIT`, so it would apply a delayed request of that attempt after it had joined.

**Fix.** `RecordOwner` applies no outcome to a row whose role has a fence, and caches none whose decision record is in such a role.
The lock stays. Once the node is active again, it asks the current decision owners.

**Cost.** A fenced source keeps its locks until it rejoins, and then sends one query for each. Not measured.

**Test.** `FencedSourceScenarioTest`, and its two mutations in `mutations/writes.toml`.
