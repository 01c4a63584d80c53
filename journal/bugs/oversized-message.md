# Valid requests built messages above the limit

Found by two independent, model-run tests, of the commit protocol and of crashes.

**Symptom.** 48 transactions appended 1,000 bytes to the same 64 records, and a function read them.
All 7 owners failed with `message has 3195954 bytes`, and restarted together. A function that had read
10 ledgers of 230,000 bytes was refused after 8 s.

**Cause.** Several messages were built from lists with no bound in bytes, and the transport threw
above 2 MiB. In a node, that exception ends the incarnation.

**Fix.**

| Message | List | Bound |
|---|---|---|
| Votes and their copies | Predecessors and claims of 64 keys | Several messages |
| One vote | Up to 2,048 predecessors | Past 512 KiB they come without their changes, and the coordinator waits for a later vote |
| Lock request | The values that the coordinator has folded | Several messages |
| Delta | The registers of one receipt | Pages, like its locks |
| Commit list of a revival | All locks of a range | Pages |

The transport drops, counts and logs a message that is still too large. The simulator fails a run with
one.

Two more replies were bounded later: [an export's page](oversized-export-row.md) and
[a list of routes](oversized-route-reply.md).

**Cost.** Messages below 512 KiB are unchanged. The time was not measured.

**Tests.** `MessageSizeScenarioTest` and `DatagramTransportTest.dropsAndCountsOversizedMessage`.
