# A new network commits an ID from before its retention period

**Open.** Found by a model-run reading of [the journal](../clocks.md). Reproduced in the simulator.

**How it shows.** In its first 7 days, a network commits a library's UUID that is 8 days old. It applies once, and a retry gets the stored outcome. An import of versions, a restore and an adoption expire such an ID.

**Cause.** The first watermark follows elapsed time, so a network has none for one retention period.

| Option | Result |
|---|---|
| A watermark from the clocks | The first design. A first node that started 10 days ahead expired every ID until the calendar caught up. |
| Store an expired receipt for an ID that network time calls too old | Not built, because of the histories below. |

**Two histories.** In one, the clocks are right and the ID is 8 days old. In the other, all nodes and the gateway have been 8 days ahead since the network's creation, and a caller with a correct clock has just created the ID.
Nodes and gateway get the same messages and clock readings. The second ID must commit, because wrong clocks expire nothing early. No second reader has checked this.

**Test.** `ForeignIdScenarioTest#newNetworkExpiresIdFromBeforeRetentionPeriod` is expected to fail.
