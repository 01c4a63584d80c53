# A resumption could spread an accept that its source then lost

Suspected by an independent, model-run test of the commit protocol, and confirmed in the simulator.

**Interleaving.** X and Z promise with nothing accepted. Y accepts `COMMIT` in memory. X restarts, and
merges that accept. Y loses power, resumes while X is silent, and promises with nothing accepted. The three
empty promises proved `ABANDON`, but a later recovery could adopt `COMMIT` from X.

**Cause.** The reply to a resumption's merge does not wait for a sync.

**Fix.** An owner starts a new term when it resumes, and replies of different terms are not counted
together ([unwitnessed-rollback](unwitnessed-rollback.md)). Syncing that reply was rejected: one co-owner with a
full disk would keep the shard from resuming.

**Cost.** None beyond that of the terms.

**Test.** `UnsyncedAcceptScenarioTest`.
