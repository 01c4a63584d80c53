# The lock of a client that was frozen blocks a key for 16 s

**Open.** Found by an independent, model-run test.

**How it showed.** A client is frozen four times during one call, and then vanishes while the shard of its ID has no quorum. The key is blocked for 16 s, where the bound is 10 s.

**Cause.** `RecoveryDelay` doubles to 6 s, and an owner waits for two such delays before it starts a break.

**Fix to try.** Bound the wait before a break, whatever the attempt's delay.

**Test.** `QueuedOrphanScenarioTest#breaksLockOfClientThatWasPausedDuringItsCall` is expected to fail.
