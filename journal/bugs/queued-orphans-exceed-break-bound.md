# A vanished client's queued reads block a key for over 10 s

**Open.** Found by an independent, model-run test.

**How it showed.** A gateway with 8 locking reads of a key is killed, and the shard of their IDs loses its quorum. With a delay of 90 ms and three of the key's owners paused, the key is blocked for up to 11.5 s. With 4 reads it is 5.3 s.

**Cause.** A key grants 4 read locks. Their break grants the queued reads, because `LockService.retry` skips `requiresReceipt`. Those wait again in full before they are broken.

**Fix to try.** Apply `requiresReceipt` to a queued request too.

**Test.** `QueuedOrphanScenarioTest#breakGrantsNoQueuedReadOfVanishedClient` is expected to fail. It shows the second round of breaks, because the excess over 10 s is too small to test.
