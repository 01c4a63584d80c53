# After a second restore, a cached route fails every command

**Open.** Found by an independent, model-run test.

**How it showed.** One backup is restored and revived twice with `--keep-invites`. Each command whose `--state-directory` has the first revival's route is then unavailable, until `routes-*` is deleted. A running client recovers after one failed call.

**Cause.** The two revivals conflict, and `RouteCache` leaves a cached one only once its shard is silent. The call ends at that moment, and the next process loads the old route.

**Fix to try.** Continue the call with the new route, and store that route.

**Test.** `RestoredBackupScenarioTest#firstReadAfterSecondRestoreLeavesCachedRoute` is expected to fail. It shows the first failed call of a running client.
