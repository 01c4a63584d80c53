# After a revival, an ID resolves as committed with none of its writes

**Open.** Found by an independent, model-run test.

**How it showed.** One of three owners loses 20% of its datagrams, and the other two are then lost. After the revival, 1 or 2 of 200 IDs resolve as committed although none of their writes applied. The revival lists them like intact commits. e081b48a does the same.

**Cause.** The survivor misses the proposal and the writes, and gets the announcement. `DecisionOwner.restoreReceipt` makes a receipt of the chosen `COMMIT` alone.

**Fix to try.** Expire and list an ID whose receipt was restored without its proposal, or whose committed lock lacks its value.

**Test.** `AnnouncedCommitScenarioTest#revivalReportsNoCommitWithoutItsWrites` is expected to fail.
