# A declared key made a concurrent function fail

**Found by** an independent, model-run test, on real processes.

**How it showed.** One thread declared a calendar and never wrote it. Another thread's function had read that calendar, and was refused as `CONFLICT` in 10 of 10 calls.

**Cause.** The detection of nested transactions counted every key that any execution had named as committed.

**Fix.** It counts only the keys that the last execution has read or written.

**Cost.** None.

**Test.** `ConcurrentClientCallsTest#commitsFunctionWhoseReadKeyAnotherThreadOnlyDeclares`
