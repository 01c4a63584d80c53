# Polls of the change feed make distant appends fail

**Open.** Found by an independent, model-run test.

**How it showed.** With no fault, a client at a one-way delay of 300 ms starts 12 transactions a second, each of which appends to 5 of 60 ledgers. Another client polls the feed of an unrelated prefix.
With a poll every 100 or 200 ms, 54 to 88% of the appends are refused, and with one a second, 26%. None is without polls, or at 280 ms. The default interval of 10 s was not run.

**Cause,** by reading. Each poll raises all read marks to 2 s ago, and the [append floor](../append-floor.md) includes that mark. A check of the floor needs a lag of about 4 round trips, which is then over 2 s, so no chain is cut.

**Fix to try.** Keep a poll's mark out of the append floor, as with [evicted marks](unrelated-reads-time-out-appends.md). Check first in the models that the feed does not rely on it.

**Test.** `AppendLoadScenarioTest#distantAppendsCommitBesideFeedPolls` is expected to fail, at a delay of 420 ms; the simulator does not show it at 340 ms. `#distantAppendsCommitWithoutFeedPolls` is its control.
