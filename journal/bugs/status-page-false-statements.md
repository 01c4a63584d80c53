# The status page makes false statements

**Found by** an independent, model-run test of the status page in a browser, on 9 nodes. The last
three rows were found while fixing the others.

| How it showed | Cause | Fix |
|---|---|---|
| "Records" stayed at 697 after 500 of them were deleted | A store counts rows, and a deleted record keeps its row | The labels and the metrics' help say so |
| A committed ID was "none recorded" while a majority was paused | `peekOutcome` returns `UNKNOWN` both for no receipt and for no quorum | `tryPeekOutcome` tells them apart, and the gateway adds `"reason": "unavailable"` |
| "Does not answer" lasted 15 s after the gateway had returned | The page left each abandoned status request open, and only a complete status cleared the error | It aborts the request, and an answered probe clears the error |
| "Healthy, Updated 0 s ago", 3 s into an outage | The age ran from the response, though a collection waits 3 s for a dead node | The gateway sends `age_ms`, from the start of the collection |
| "The token is wrong" for 3 s after the right one | Nothing changed until the status arrived | A new token restarts the polling, under "Checking the token" |
| Dead nodes of the invite were missing after a gateway's restart | A status lists nodes by ID, which an invite does not hold | `unreachable_invite_addresses`, on the page and in `quorate status` |
| The busiest keys had about half of their rates | A key counts as 0 in a window whose 10 busiest keys omit it | The rates are shown as lower bounds |
| `ab\rcd` as `abcd`, and `0001` after U+202E as `1000` | Only some control characters were detected, and only in values | Every string on the page gets highlighted escapes |
| A lookup's old owners under a fresh time | The lookup had no time | "As of" |
| An invented split and old charts from another network | The status did not name its network | It has `network_id` and `generation`, and the page reloads if they change |
| "Unavailable" above a green shard in a new network | The status did not say that a shard was closed | A shard has `awaits` |
| An older route appeared as a handoff, and a split appeared twice | Any change of epoch counted, against the previous status only | Only an epoch above the highest seen counts |
| Two handoffs with a gap between the statuses were one outage | The start of a pause outlived the gap | A gap resets it |
| An unreachable node's reported reason was missing | The page dropped the warnings of such a node | It shows them |

**Cost.** None in messages between nodes. A live record count would need another total in the
store, and exact rates would need every key in each status reply, so both are labeled instead. A dead
owner that the invite names by another address than its own is listed twice.

**Tests.** `status-page.test.ts` has a test in Chromium for each row, except for the escapes in a
lookup, which are in `operations.test.ts`. `GatewayStatusTest` checks the new fields against the
OpenAPI file, and `StatusTextTest` checks the command's line.
