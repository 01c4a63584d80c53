# A vanished client's queued reads block a key for over 10 s

**Fixed.** Found by an independent, model-run test.

**How it showed.** A gateway with 8 locking reads of a key is killed, and the shard of their IDs loses its quorum. With a delay of 90 ms and three of the key's owners paused, the key is blocked for up to 11.5 s. With 4 reads it is 5.3 s.

**Cause.** A key grants 4 read locks. Their break granted the queued reads, which waited again in full before they were broken.

**Fix.** On a key with an unsettled break, an owner drops a queued request that is over 2 s old in place of granting it. A live coordinator retransmits sooner.
Applying `requiresReceipt` to queued requests was not built: it would miss a request that already has its receipt, and the first three breaks.

**Cost.** A live waiter whose retransmissions are over 2 s apart can lose its turn on such a key.

**Test.** `QueuedOrphanScenarioTest#breakGrantsNoQueuedReadOfVanishedClient`. It counts the breaks, because the excess over 10 s is too small to test.
