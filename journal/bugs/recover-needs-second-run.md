# `recover` can fail once with a running owner

Open. After four of a shard's owners start from backups, the first `recover` fails with `OWNER_RUNNING` for one shard. A second run succeeds.

It began with the [even load](../even-load.md). The likely cause is a copy that another shard of those nodes has started meanwhile; that was not traced.

**Test.** `RevivedAcceptScenarioTest#expiresIdThatWasAbandonedAfterBackup`, an expected failure.
