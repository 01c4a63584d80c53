# A function of `FallbackClient` threw `NullPointerException` in place of a rejection

**Found by** one failure of `RestoreTest#fallbackClientLeavesOldNodesThatServeNothing` on loaded processors, which expected `GenerationChangedException`. It left no stack trace, and 11 reruns passed.

**Cause,** by reading. A function's first read starts its call. If the call's first step threw, as it does when the nodes reject the client just after it has got an ID, the exception counted as the function's own.
The runner then asked for the result of a call that had none.

**Fix.** The runner keeps and rethrows any exception of the start, as it did for the ID. It has no cost.

**Test.** `TransactionRunnerTest#throwsExceptionOfFirstStepAndAsksForNoResult`.
