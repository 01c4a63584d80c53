# Reads of two ledgers stalled beside chains of appends

**Fixed.** Found by an independent, model-run test.

**How it showed.** 12 transactions a second append to overlapping sets of records. A read of two of those records took about 8 s, and could time out.

**Cause.** Such an append holds its locks for about 2.5 s. A snapshot waited for those below its timestamp, and its validation then found later ones, so it waited again behind a barrier.

**Fix.** The snapshot installs [intents](../read-intents.md), and later appends order themselves after it by the floor. It waits once. That file has the figures and the cost.

**Limit.** A put, an add or an append to a single record ends the intent on its key. Among a steady stream of those, a snapshot still needs a barrier.

**Tests.** In `AppendLoadScenarioTest`, `readsOfTwoLedgersAreNotStalled`, and `snapshotsWithIntentsFollowRealTime` with the history checker. `ReadIntentScenarioTest` and `mutations/read-intents.toml` have the rules. Real nodes were not run.
