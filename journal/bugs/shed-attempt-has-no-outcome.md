# A shed attempt whose client vanished got no outcome

**Found by** the benchmark's settlement check, which had been changed to excuse it.

**How it showed.** Overloaded owners rejected an attempt that another owner had granted, and its client
vanished. The ID had no outcome until somebody resolved it.

**Cause.** The release of a shed attempt told the decision owners to forget the ID, to save the cost of its
aborted receipt.

**Fixed** by [waiting for admission](../admission.md), which has the cost: an attempt that any owner has granted
is settled like any other. A call that every owner has rejected has locked nothing and cannot commit. It still
has no stored outcome until it is resolved, and then is aborted.

**Test.** `OverloadScenarioTest.settlesShedIdThatOneOwnerHasLockedAfterItsClientVanishes` passes. There is no
reproduction on real processes.
