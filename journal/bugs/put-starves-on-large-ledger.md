# A put starves on a ledger above 1 KiB

**Fixed.** Found by an independent, model-run test.

**How it showed.** With no fault, a client with a delay of 300 ms appends to a ledger of 2,000 bytes 10 times a second. A near client's `put` of it is refused after 18 to 20 s, and stalls the appends. With 200 bytes it commits.

**Cause.** A blind write downloaded no value above 1 KiB, so it waited for an owner to fold the committed appends. The put's own read lock held the read of that fold, if the last append had a higher timestamp.

**Fix.** A coordinator downloads the value as soon as a grant names a shared lock, and folds the appends itself, as it does for a function's read.

**Cost.** One download of the value for a blind write that meets an update.

**Test.** `AppendLoadScenarioTest#putCommitsOnLargeLedger`. In the simulator only some attempts stalled, so the test allows each put the time of one. Real nodes were not run.
