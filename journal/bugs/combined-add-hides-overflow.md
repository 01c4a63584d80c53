# Two adds committed although the first overflowed

Suspected by an independent, model-run test of the Java client, and confirmed by a unit test.

**Symptom.** A function added 10 and then -3 to a number near 2^63, and was not refused. The stored sum was exact.

**Cause.** The function combines both into one `add`, which dropped a bound that was the limit of `long`.

**Fix.** If the deltas have opposite signs, the combined `add` keeps that bound. It does not for a member that may not read
the key, because the refusal would reveal the number.

**Test.** `FunctionExecutionTest#combinedAddKeepsOverflowGuardOfFirstAddIfKeyIsReadable`.
