# Recoveries that wait for a lost shard starve a healthy one

**Found by** an independent, model-run test of the commit protocol.

**How it showed.** A shard lost 4 owners with 600 transactions in flight whose decision records were in
another shard. Orphans that lay wholly in that healthy shard then settled after more than 30 s, and its keys
were unreadable for up to 97 s.

**Cause.** A recovery took one of the 32 slots in the queue of its decision shard, and `Recovery.WritePush`
kept the slot while it waited for the record shard. The slots turned over only every 10 s.

**Fix.** A recovery frees its slot once its value is chosen. `WriteDelivery` then submits one job for each
record shard to a window of its own, so a shard with no quorum fills only its own queue. Queries about
overdue locks had the same flaw, as they wait for those recoveries in a healthy shard's queue. In every
window, a job that outlasts a slice of about 3 s now moves to a second queue, which gets an eighth of the
part of a queue of new jobs.

**Cost.** Up to 32 more background calls on a node, and one message for each shard to an owner of several
record shards. Not measured.

**Test.** `SettlementBoundScenarioTest.recoversOrphansOfHealthyShardWhileCommitsWaitForLostShard`. Without the
fix, none of its 20 orphans has an outcome after 30 s.
