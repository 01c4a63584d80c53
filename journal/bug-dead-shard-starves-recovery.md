# Recoveries that wait for a lost shard starve a healthy one

**Found by** an independent, model-run test of the commit protocol.

**How it showed.** A shard lost 4 owners with 600 transactions in flight whose decision records were in
another shard. Orphans that lay wholly in that healthy shard then settled after more than 30 s, and its keys
were unreadable for up to 97 s.

**Cause.** A recovery takes one of the 32 slots in the queue of its decision shard, and `Recovery.WritePush`
keeps the slot while it waits for the record shard. The slots turn over only every 10 s.

**Not fixed.** No fix was attempted.

**Test.** `SettlementBoundScenarioTest.recoversOrphansOfHealthyShardWhileCommitsWaitForLostShard` is expected
to fail: none of its 20 orphans has an outcome after 30 s. In the same outage with nothing in flight, all have
one.
