# A paused delegate committed a request long after its call

Found by an independent, model-run test of settlement under faults.

**Symptom.** One of three nodes was paused after it had sent a member a ticket. The member sent its request, and
timed out or was killed. When the node resumed, 40 or 120 s later, it committed the request.

**Cause.** A lock request expires at an absolute time. A delegation had only a relative timeout, which started
when the delegate read it.

**Fix.** A request carries a start deadline on the delegate's monotonic clock, which the member learns with the
ticket. A later request gets the answer *unknown*, like one with an invalid ticket, and a live member then selects
a delegate again. Network time was not used, because a member's wrong network time would stop its delegations.

**Cost.** One integer in each ticket and request. A request above 11 KiB may upload slowly, so it can start until
the end of the call's timeout, even if its member was killed earlier.

**Test.** `DelegationProgressScenarioTest.requestDelayedByFortySecondsDoesNotCommit` and
`slowFunctionWithWrongClockNeedsOneDelegation`.
