# An ID that only its delegate had accepted stayed open

**Found by** benchmarks of members under overload, and with mass kills on 1,000 nodes: 145 and 77 late settlements in two runs, of which the second had some with no fault.

**Cause.** A delegate accepted a member's read, and no decision owner stored its first round: they rejected it, had no quorum, or the delegate had no route.
The member vanished before its first notice. The owners of the records reported only the delegate's own ID.
Those runs were not traced. A trace on 7 nodes showed the rejection for 5 of 5 IDs.

**Fix.** A delegate that has no lock on the member's receipt after 3 s, or at the end of the step, stores the ID, syncs, and reports it like a released attempt.
Storing every ID at its acceptance would cost each booking a write.

**A second cause.** A rejected member sent notices although no delegate had its call. They bypass admission, and each cost an aborted receipt, whose backlog delayed the other IDs.
A member now sends them only once it has a nonce.

| Members; 30% of the simulated nodes are killed for 30 s, with a CPU limit | Violations |
|---|---|
| Before: 40 nodes at a slowdown of 20, far above their capacity | 22 in 8,929 bookings |
| After: 30 nodes at 10 or 14, six runs of several builds | 0 in about 29,000 |

**What remains.** If the delegate crashes within those 3 s, and none of its requests has arrived, no surviving node knows the ID.

**Test.** `DelegatedIdScenarioTest#settlesIfNoOwnerHearsFromDelegate` and `callThatNoDelegateHasAcceptedSendsNoNotice`.
