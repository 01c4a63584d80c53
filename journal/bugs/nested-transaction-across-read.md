# nested-transaction-across-read

**Found by** an independent, model-run test of the fixes to the Java client.

**How it showed.** A function read a key, started an `add` to it on another thread, read a second key, and joined the
thread. The `add` was applied 16 times.

**Cause.** The fix of [nested-transaction-on-thread](nested-transaction-on-thread.md) noted only a transaction that
started and ended between two reads.

**Fix.** The start counts from the read of the key. The end still has to fall into the function's own code: a rival that
commits while the function waits in a read is ordinary contention, and must cause a rerun. There is no further cost.

**Test.** `ConcurrentClientCallsTest.appliesNestedTransactionThatSpansSecondReadOnce`.
