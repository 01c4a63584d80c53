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

**A suspend.** It stops the monotonic clock. In the simulator a delegate that slept for 120 s then committed in two ways, so also after
its member's revocation. A pause alone committed in none of four phases.

- A request that arrived after the delegate had learned the time again was within its start deadline. A suspend now invalidates the tickets.
- A running delegation computed the expiry of its next attempt from the remaining timeout. That expiry is now fixed at the start.

The second case passed at first, because the simulator fired timers during a sleep. Its timers now run on the monotonic clock, as real ones do.
Both cases need the member's notices to the other owners to be lost; otherwise those abort the ID after 15 s. No real machine was suspended.

**A read's expiry.** Since b9997080 a read has the member's whole timeout, and its attempt kept that expiry for the request. In the simulator, with a timeout
of 600 s and lost notices, a suspended delegate committed after 120 s. Each step now replaces the open attempt's expiry. A first try changed only new
rounds and still committed, because the read round retransmitted its stored request.

**Tests.** `EarlyDelegationScenarioTest.suspendedDelegateDoesNotCommitTwoMinutesLater`, `stoppedDelegateDoesNotCommitTwoMinutesLater`, `DelegationProgressScenarioTest.requestDelayedByFortySecondsDoesNotCommit` and
`slowFunctionWithWrongClockNeedsOneDelegation`.
