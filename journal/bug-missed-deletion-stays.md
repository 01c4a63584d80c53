# An owner that misses a deletion keeps the value for over a minute

**Found by** an independent, model-run test of ownership and storage.

**How it showed.** Three of 7 owners received nothing for 2 s, during which a record was deleted. In 3 of 12
rounds a running owner still had the value 61 to 80 s later.

**Cause.** `Reconciler` compares with one random co-owner every 20 to 40 s, and that one may have missed the
deletion too.

**Not fixed.** No fix was attempted.

**Test.** `RepairDelayScenarioTest.erasesValueWithinMinuteAtThreeOwnersThatMissedItsDeletion` is expected to
fail. It repeats the deletion up to 500 times, because the choice is random; it failed with each of 12 seeds.
If one owner misses the deletion, it passes.
