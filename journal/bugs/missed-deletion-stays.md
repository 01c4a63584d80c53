# An owner that misses a deletion keeps the value for over a minute

**Found by** an independent, model-run test of ownership and storage.

**How it showed.** Three of 7 owners received nothing for 2 s, during which a record was deleted. In 3 of 12
rounds a running owner still had the value 61 to 80 s later.

**Cause.** `Reconciler` compares with one random co-owner every 20 to 40 s, and that one may have missed the
deletion too.

**Fix.** Each turn compares with enough co-owners to form a majority with this one, one after the other, and
skips those that it doubts. Every majority includes an owner of the commit's quorum.

**Cost.** With 7 owners, three comparisons a turn instead of one; their time was not measured.

**Test.** `RepairDelayScenarioTest.erasesValueWithinMinuteAtThreeOwnersThatMissedItsDeletion` repeats the
deletion 500 times, because the choice of co-owners is random.
