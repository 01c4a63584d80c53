# Concurrent polls of the change feed report a healthy shard as unavailable

**Open.** Found by an independent, model-run test.

**How it showed.** 32 threads of one client poll 30,000 records without a cursor, and 13 to 15 get `UNAVAILABLE`. With a client for each poll, none does. A gateway is one client too.

**Cause.** `ChangeService` queues one large page for each sender and end position. A later request replaces the queued one, also that of another poll.

**Fix to try.** Add an ID of the poll to the queue's key.

**Test.** `ChangeFeedAvailabilityScenarioTest#concurrentPollsOfOneClientFindShardAvailable` is expected to fail.
