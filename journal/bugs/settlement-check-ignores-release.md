# The settlement check ignores a coordinator's release

**Found by** the simulator's random runs: seed 103016 at ead7aac0 (`late_settlement`). The defect was in the simulator.

**How it showed.** A client sent lock requests until 12.0 s, and none was delivered. The first message of that ID
to reach a node was the client's release, at 43.0 s. That node was cut off from the owners until 46.9 s. It began
an abort, whose receipt lock a quorum granted at 48.3 s. The check failed at 49.0 s, which is 6 s after the
coordinator's last message and 0.7 s after the ID's first lock. The run ends there, so it does not show the outcome.

**Cause.** `SettlementMonitor.getTransactionId` omits `OUTCOME_ANNOUNCEMENT`, so the 30 s ran from 12.0 s. The
abort's own receipt lock then made the ID due at once.

**Fix.** The check counts a client's announcement as a message of its coordinator, but only while no quorum has locked
the receipt. The bound for an ID that holds that lock then stays as it is.

**Test.** `FalseFailureTest.measuresSettlementFromReleaseThatIsFirstDeliveredMessage`.
