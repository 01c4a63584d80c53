# A key with 10 commits a second could not be read from afar

Found by independent, model-run tests of the commit and read protocols.

**Symptom.** Every read timed out if the reader was 300 ms away, or if the record's timestamps were 20 minutes ahead
after a correction of the clocks.

**Cause.** A round that was too low repeated at the reported timestamp or the current time. The next commit overtook that
before the request arrived, and these repetitions never led to a barrier.

**Fix.** After two late rounds the reader asks one round trip ahead of its clock, and ahead of the reported timestamp by
a lead that doubles from 4 ms. After four it requests a barrier.

**Cost.** An update that arrives below such a read needs a confirmation round. On real nodes, ten reads from 300 ms
away took 1.8 to 1.9 s. In a run whose processors were oversubscribed, they took 5 to 11 s.

**Tests.** `ReadProgressScenarioTest`: `distantSnapshotsOfBusyKeyFinish` and `snapshotsFinishWhileCommitsAreAheadOfClock`.
