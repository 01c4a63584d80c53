# set-aside-omits-last-commit

Found by an independent, model-run test of the operator's tools.

**Symptom.** Two of three owners lost power 0.3 s after a commit, which they had only as a lock. After a
revival they returned, and the write was in neither the network nor `set-aside/`.

**Cause.** They asked the revived shard for the lock's outcome. It had never seen the attempt and
abandoned it, so the lock was gone before the rows were archived.

**Fix.** An outcome does not end a lock that may belong to a replaced history: one whose role is a fork,
is replaced by a revival, or is not acting while the shard of its key or ID is a revived one. The lock
is archived with the rows, or watched again when the node becomes active.

**Cost.** In a revived shard, a restarted owner ends its locks only after it has rejoined, and reports no
release before that. Not measured.

**Tests.** `FormerOwnerScenarioTest.returningOwnerArchivesLockThatRevivedShardAbandons`.
