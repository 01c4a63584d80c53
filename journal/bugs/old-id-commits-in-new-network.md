# A new network committed an ID from before its retention period (fixed)

Found by a model-run reading of [the journal](../clocks.md). Reproduced in the simulator.

**How it showed.** In its first 7 days, a network committed a library's UUID that is 8 days old. It applies once, and a retry gets the stored outcome. An import of versions, a restore and an adoption expire such an ID.

**Cause.** The first watermark follows elapsed time, so a network has none for one retention period.

| Option | Result |
|---|---|
| A watermark from the clocks | The first design. A first node that started 10 days ahead expired every ID until the calendar caught up. |
| The client aborts a foreign ID that network time calls too old, and reports it as expired | Chosen. A stored commit is still reported, and the network's own IDs follow elapsed time as before. |

**Cost.** Two histories look alike. In one, the clocks are right and the ID is 8 days old. In the other, all nodes and the gateway have been 8 days ahead since the network's creation, and a caller with a correct clock has just created the ID.
Nodes and gateway get the same messages and clock readings. The second ID is now expired too, until the clocks are corrected.

**Test.** `ForeignIdScenarioTest#newNetworkExpiresIdFromBeforeRetentionPeriod`.
