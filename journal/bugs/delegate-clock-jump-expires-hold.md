# A jump of a delegate's clock let a member take another's hold

**Fixed.** Found by an independent, model-run test, by reading. The simulator confirmed it; it was not run on real nodes.

**How it showed.** Ada held a slot for 10 more minutes. While Bob's write of it waited for its locks, his delegate's wall clock jumped ahead by an hour, and no peer
answered its requests for the time. Bob's write replaced the hold.

**Cause.** After a jump and 3 s without a sample, a node's network time is its own clock. It then accepts no step of a member, but a running step still compared the hold's expiry with that time.

**Fix.** A step carries the network time of its arrival forward on the monotonic clock (`DelegatedCall.getHoldCutoffMillis`).

**Cost.** A suspend of the delegate during a step makes that time early, so a hold that expires meanwhile still refuses the step.

**Test.** `OwnedRecordScenarioTest#jumpOfDelegateClockDuringStepExpiresNoHold`, with a mutation.
