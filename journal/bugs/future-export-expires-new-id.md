# An export from the future expires the next IDs of a running client

**Found by** an independent, model-run test of imports.

**How it shows.** An export of this network whose timestamp is an hour ahead is imported, as after the clocks were set back.
15 s later, a gateway that kept running issues three IDs, and the first call under each is expired. IDs that it issues after such
a call commit. No data is lost, and the calls have no effect.

**Cause.** The import raises the ID floor at the owners. A client learns the floor only from a route update, and an idle client
dates its IDs without one.

**Status.** Open; no fix was tried. The owners cannot tell these IDs from those that the export may include. A fix needs either a
request before each new ID, or a refusal in place of the expired result for the first call of a bound ID.

**Test.** `ImportExpiryScenarioTest`, an expected failure.
