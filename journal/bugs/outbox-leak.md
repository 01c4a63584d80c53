# outbox-leak

**Found by** an independent, model-run review, and confirmed by a test of the Java client.

**How it showed.** After 4,096 calls that threw `TransactionIdReusedException`, every transaction threw.

**Cause.** Only a call that returned removed its unlabeled entry.

**Fix.** A call that rejects its ID, as reused or as dated too far ahead, removes the entry too. A credential's
rejection leaves it, because that outcome is unknown. There is no cost.

**Test.** `ConcurrentClientCallsTest.outboxDropsIdOfRejectedCall`.
