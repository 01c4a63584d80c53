# example-negative-amounts

**Found by** an independent, model-run test of the example.

**How it showed.** A booking with a negative deposit or fee paid the member, and could not be cancelled.

**Cause.** Only the damage fee had a range check.

**Fix.** An item's deposit, the fee and a payment are declined if negative. A booking checks the deposit again, because
members can write calendars. There is no cost.

**Test.** `CommonsTest.declinesNegativeAmounts`. `memberCannotRaiseOwnDeposit` used a negative fee to reach the owners'
check of rights, and now makes the same two additions directly.
