# A put starves on a ledger above 1 KiB

**Open.** Found by an independent, model-run test.

**How it showed.** With no fault, a client with a delay of 300 ms appends to a ledger of 2,000 bytes 10 times a second. A near client's `put` of it is refused after 18 to 20 s, and stalls the appends. With 200 bytes it commits.

**Cause.** A blind write downloads no value above 1 KiB, so it waits for an owner to fold the committed appends. The put's own read lock holds the read of that fold, if the last append has a higher timestamp.

**Fix to try.** Let a blind write proceed without the value, or let the fold pass the lock that waits for it.

**Test.** `AppendLoadScenarioTest#putCommitsOnLargeLedger` is expected to fail. In the simulator only some attempts stall, so the test allows each put the time of one.
