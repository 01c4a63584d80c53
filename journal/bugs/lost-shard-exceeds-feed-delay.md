# A lost shard delays a page of the change feed by more than 8 s

Found by an independent, model-run test.

**How it showed.** After the loss of two of three nodes, the slowest of five pages took 9.5 s. The documented limit is 8 s.

**Cause.** `ChangeCall` checks that limit only before a retransmission, and those are up to 1.5 s apart.

**Fix.** The last retransmission timer ends at that limit. It costs nothing.

**Test.** `ChangeFeedAvailabilityScenarioTest#lostShardDelaysPageByAtMostEightSeconds`, an expected failure before the fix.
