# A read-and-write was refused although its turn would have come in time

Found by an independent, model-run test of histories under load.

**Symptom.** On a counter with 40 adds a second, 4 of 10 read-and-write transactions were refused as
contended within 1 s of their 20 s.

**Cause.** An owner reported the number of older waiters, and the client charged a round trip and a
third for each. Queued adds commit concurrently.

**Fix.** An owner counts each run of consecutive guarded updates as one commit.

**Cost.** A call that would have been refused at once may now wait until its timeout.

**Test.** `RefusalKindScenarioTest#queuedUpdatesCountAsOneCommitOfTheQueue`.

**Open in part.** On real nodes the original case passed at dee6b202. At 5c9cbfaa it refused 4 of 10 transactions on an overloaded machine, and 1 of 10 on a busy one.
The cause is not known, and no test shows it.
