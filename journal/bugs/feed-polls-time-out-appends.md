# Polls of the change feed make distant appends fail

**Fixed.** Found by an independent, model-run test.

**How it showed.** With no fault, a client at a one-way delay of 300 ms starts 12 transactions a second, each of which appends to 5 of 60 ledgers. Another client polls the feed of an unrelated prefix.
With a poll every 100 or 200 ms, 54 to 88% of the appends are refused, and with one a second, 26%. None is without polls, or at 280 ms. The default interval of 10 s was not run.

**Cause.** Each poll raised all read marks to 2 s ago, and the [append floor](../append-floor.md) included that mark. A check of the floor needs a lag of about 4 round trips, which is then over 2 s, so no chain was cut.

**Fix.** Neither a poll nor an export raises the append floor. `Feed.tla` has no floor, and in `Ordering.tla` only appends raise it, so neither relied on that.
A handoff, a restart and a revival still raise it once, to the highest mark.

**Cost.** None.

**Tests.** `AppendLoadScenarioTest#distantAppendsCommitBesideFeedPolls`, at a delay of 420 ms, and `mutations/append-floor.toml`. Real nodes were not run.
