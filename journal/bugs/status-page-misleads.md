# The status page makes misleading statements

**Fixed.** Found by an independent, model-run test in Chromium.

**How it showed.**

| Situation | The page shows |
|---|---|
| One copy of the data after a revival, or a node over its disk limit | "Healthy" |
| Enter on an ID without its last character | "never written" |
| Enter on an unused ID after a revival | An extra record, "absent" with a version |
| Four lookups during an outage | "The gateway does not answer", while it does |
| A lookup during an outage | "the owners are overloaded" |
| A conflict; a killed owner | "has yet to rejoin"; "has a failing disk" |
| A revival on a node that the invite does not name | "No node answers" |
| A value of 13,000 repetitions of mixed scripts | Nothing for 13 s |

No lookup showed a wrong value or aborted an ID.

**Cause.** Each has its own. The header ignores warnings and `conflicts`, `describeEither` tests the version, and `runLookup` aborts no earlier request.

**Fix.** The header names conflicts, warnings and shards with fewer than three owners, and a shard in conflict says so. A text that resembles an ID gets a note.
An ID is shown as a record only if it has a value. A lookup aborts the previous one, starts its error with "The record is unavailable", and shows at most 4,096 characters.
The reason for a failed owner starts with "is down". While no owner is active, the gateway also asks the departed nodes.

**Cost.** The page no longer shows the end of a long value.

**Tests.** `status-page.test.ts`, `operations.test.ts` and `GatewayStatusTest#asksDepartedNodeOnceNoOwnerAnswers`. The first serves edited statuses; no real conflict or revival was shown again.
