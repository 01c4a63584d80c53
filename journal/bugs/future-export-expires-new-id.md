# An export from the future expires the next IDs of a running client

**Found by** an independent, model-run test of imports.

**How it shows.** An export of this network whose timestamp is an hour ahead is imported, as after the clocks were set back.
15 s later, a client that kept running creates a bound ID, and the first call under it is expired. IDs that it creates after such
a call commit. No data is lost, and the calls have no effect.

**Cause.** The import raises the ID floor at the owners. A client learns the floor only from a route update, and an idle client
dates its IDs without one.

**Fix.** The owners cannot tell such an ID from those that the export may include, but its client knows that no other call has used it. While an import's watermark is ahead of network time,
that first call is refused as `UNAVAILABLE`, and a retry with a new ID commits.

A delegate does not know whether its member has used the ID. It reports with `is_below_future_watermark` that its expired step never commits, and the member decides likewise.

| Option | Result |
|---|---|
| Ask a node before a new ID, at most every 10 s | Chosen for portable IDs, which gateways issue. For bound IDs it would add a round trip to each booking of an idle client. |
| Refuse an expired first call of a bound ID as `ABORTED`, except at a delegate | Tried. The retry committed for an administrator and both kinds of member, but the first call still failed. It also changed the documented result for IDs from before an import or the retention period, which four scenario tests check. The fix limits it to a future watermark. |
| Let the first call of a bound ID lock below the watermark | Not built. Another client could be told that the ID is expired before that call commits, as in [expired-id-commits](expired-id-commits.md). |

**Test.** `ImportExpiryScenarioTest#firstCallOfIdleClientIsNotExpiredAfterImportOfFutureExport`. `portableIdOfMemberStaysExpiredAfterPartialImportOfFutureExport` shows that a used ID stays expired.
