# A function that appended 16 bytes was rejected as larger than 1 MiB

Found by an independent, model-run test of the limits.

**Symptom.** Two appends to each of 8 ledgers of 140,000 bytes threw `transaction has 1120024 bytes`.

**Cause.** The second write to a key was folded into a put of the whole value, which counted towards the limit.

**Fix.** `FunctionExecution` combines two appends into one append. That came with members' rights,
because a member may append to a key that it may not put.

**Cost.** None.

**Test.** `RequestLimitsTest#repeatedAppendsCountOnlyTheirSuffixes`.
