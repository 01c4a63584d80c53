# old-uptime-after-sleep

**Found by** `OwnerChoiceScenarioTest.keepsQuorumWhenClosestPeersReturnAndSleepAgain`, once the simulator's timers
stopped during a sleep, as real ones do.

**Symptom.** Four laptops that had just woken became a majority of a shard's owners, although newcomers get none.

**Cause.** `Uptime` noticed a sleep only at its next tick. A peer that asked earlier got the uptime from before it.

**Fix.** `Uptime.getMillis` checks for the gap itself.
