# An unknown ID without the network's tag got no outcome

**Fixed for a client that keeps running.** Found by an independent, model-run test.

**How it showed.** A gateway was cut off for about 23 s, and a `PUT` with a library's UUIDv7 got 504. The ID had no outcome 60 s after the outage, and a retry then committed it.

**Cause.** Such an ID is first checked against imports and adoptions (`Coordinator.checkOrigin`). A timeout there returned the unknown result before any call existed, so `UnfinishedAborts` never got the ID.

**Fix.** That timeout now adds the ID too. Each resumed abort repeats the check, as a resolution does, and drops an ID that is expired.

**Cost.** At least one more quorum read for each resumed abort of such an ID. The stored abort refuses a later import into this network, like every outcome of a foreign ID.

**Tests.** `UnfinishedAbortScenarioTest#abortsLibraryUuidWhoseOriginCheckTimedOut`, which failed without the fix, and `#abortsNoLibraryUuidAfterImport`.
