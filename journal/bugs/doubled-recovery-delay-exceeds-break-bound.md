# The lock of a client that was frozen blocks a key for 16 s

**Fixed.** Found by an independent, model-run test.

**How it showed.** A client is frozen four times during one call, and then vanishes while the shard of its ID has no quorum. The key is blocked for 16 s, where the bound is 10 s.

**Cause.** `RecoveryDelay` doubles to 6 s, and an owner waited for two such delays before it started a break.

**Fix.** An owner starts its probes of the decision shard after at most 2 s. It still asks for the outcome only after two recovery delays, and breaks no lock whose decision shard answers.

**Cost.** A live attempt with a recovery delay above 1 s causes those probes sooner. All locks share one probe for each shard.

**Test.** `QueuedOrphanScenarioTest#breaksLockOfClientThatWasPausedDuringItsCall`.
