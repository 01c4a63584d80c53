# Owners rejected the release of a function that had run again

Found by random seed 414274 at e3cae96f. No data was lost.

**Symptom.** An owner rejected a client's announcement with "outcome has 81 keys; the limit is 66".

**Cause.** A stale function runs again under the locks that found it stale. The limit of 64 records held for each execution, but the attempt
collected the locks of both.

**Fix.** An attempt is released before a read would take it above that limit. Its commit would have released it anyway, because it had locks that
the request did not need.

**Test.** `RerunScenarioTest`, and its mutation.
