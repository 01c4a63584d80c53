# FallbackClient reported an unwritten execution after it left UDP

**Found by** an independent, model-run test, on real processes.

**How it showed.** A delegate waited for a lock while the member lost UDP. The function reran over HTTP, the delegate committed the first execution, and the call
reported its own commit, in 7 and 9 of 16 calls.

**Cause.** `FallbackFunctionCall` reran the function unless a peek found a commit. An open ID counted as not committed.

**Fix.** The next transport gets the same writes, with the versions of the reads. Only a stale read reruns the function. See [the rule](../execution-results.md).

**Cost.** The call keeps its reads and its request in memory until it ends.

**Test.** `ClientContractTest#doesNotRerunFunctionAfterLeavingUdp`
