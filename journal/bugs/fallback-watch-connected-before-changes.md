# A watch that returned to UDP was connected before it had the missed changes

**Found by** an independent, model-run test, on real processes.

**How it showed.** 4 to 10 of 60 watches reported `CONNECTED` with the value from before a gateway's restart.

**Cause.** The transport changed during a delivery. `FallbackSubscription` dropped the records but reported them as delivered, which released the queued state.

**Fix.** It reports the delivery as discarded, so the state waits for the new transport's snapshot.

**Cost.** None.

**Test.** `ClientContractTest#watchThatReturnsToUdpDuringReadIsConnectedOnlyAfterMissedChange`
