# An ID whose delegated request was lost gets no outcome

**Found by** an independent, model-run test of the core.

**How it showed.** A member appended with a timeout of 2 s, over links of 300 ms, and lost its link for 3 s. Its client kept running.
6 of about 21 unknown IDs had no outcome 60 s later, and a retry then committed them.

**Cause.** A client [resumed an unfinished abort](unknown-id-never-settles-unasked.md) only if the call had a refusal or had reached no node.
A call that still waited for its delegate had neither, and no owner had heard of its ID.

**Fix.** The client also aborts the ID of a call that ends with an unanswered request. If the delegate has committed it, that attempt finds the receipt.

**Cost.** One attempt for each such ID.

**Test.** `UnaskedIdScenarioTest#settlesIdWhoseDelegatedRequestWasLost`, with a mutation.
