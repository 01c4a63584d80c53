# retry-refuses-unrelated-function

**Found by** an independent, model-run test of the fixes to the Java client. No release had it in this form.

**How it showed.** A function was refused with `CONFLICT` because another thread repeated an ID that had committed on its
key long before.

**Cause.** The fix of [nested-transaction-on-thread](nested-transaction-on-thread.md) took every `Committed` for a new commit.

**Fix.** A result with `byEarlierCall` does not count. There is no cost.

**Test.** `ConcurrentClientCallsTest.commitsFunctionDuringWhichEarlierCommitIsRepeated`.
