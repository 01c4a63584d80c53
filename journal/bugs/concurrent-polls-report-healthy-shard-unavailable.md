# Concurrent polls of the change feed report a healthy shard as unavailable

Found by an independent, model-run test.

**How it showed.** 32 threads of one client poll 30,000 records without a cursor, and 13 to 15 get `UNAVAILABLE`. With a client for each poll, none does. A gateway is one client too.

**Cause.** `ChangeService` queues one large page for each sender and end position. A later request replaces the queued one, also that of another poll.

**Fix.** Each running read of a client has the lowest free index, which is part of that key. A request thus replaces only one whose read has ended, as an owner behind its quorum needs.

**Cost.** 2 bytes in the requests of concurrent reads. An owner still queues at most 256 pages.

**Test.** `ChangeFeedAvailabilityScenarioTest#concurrentPollsOfOneClientFindShardAvailable`, an expected failure before the fix.
