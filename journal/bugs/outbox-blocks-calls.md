# outbox-blocks-calls

**Found by** an independent, model-run test of restores and the outbox.

**How it showed.** While `fsync` hung for 30 s, calls and `close` took up to 30 s with a timeout of 3 s. `connect`
threw on an interrupted thread.

**Cause.** The outbox waited for a write with no deadline, and held its monitor meanwhile. Its constructor used
interruptible channels on the caller's thread.

**Fix.** All of the outbox's disk work runs in order on a worker, and a caller waits for at most what remains of its
timeout, or 2 s if that is longer. A transaction whose ID was not stored in time throws, having sent nothing, and the entry is removed once the
disk answers. Queued work counts towards the limit of 4,096 entries.

**Cost.** One more thread switch for each removal. It was not measured.

**Tests.** `TransactionOutboxTest.endsEveryCallWhileDiskHangsAndKeepsNoUnusedId` and
`ConcurrentClientCallsTest.connectsWithOutboxOnInterruptedThread`.
