# A lost shard delays a page of the change feed by more than 8 s

**Open.** Found by an independent, model-run test.

**How it showed.** After the loss of two of three nodes, the slowest of five pages took 9.5 s. The documented limit is 8 s.

**Cause.** `ChangeCall` checks that limit only before a retransmission, and those are up to 1.5 s apart.

**Fix to try.** End the call with a timer.

**Test.** `ChangeFeedAvailabilityScenarioTest#lostShardDelaysPageByAtMostEightSeconds` is expected to fail.
