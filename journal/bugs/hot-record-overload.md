# One record cannot take 100 guarded bookings a second

**Narrowed.** Found by the benchmark profile `hot-record --guarded`.

**How it showed.** On 8 shared cores, real nodes refused a third of the calls, and snapshots of the record timed out. They answer every call at 30 bookings a second.

**Cause.** An add on a busy record needs a confirmation. In both rounds, each owner copied its vote to the backups, and the early proposal then needed a second ballot.
In the simulator, the copies of votes and accepts were over half of the owners' work.

**Fix.** A client that knows of an overload uses no backups for any attempt, and proposes after its votes. An owner copies a vote that no backup could count only to the learner.

| Seven simulated owners at a CPU slowdown of 16; seed 1, one run each | Commits of 2,000 adds, at 100 a second |
|---|---|
| Before | 1,132 |
| Without the copies that cannot count | 1,159 |
| **And without backups under overload** | 2,000 |

**Cost.** While a client knows of an overload, its commit with voted keys takes half a round trip more. If it vanishes before its votes arrive, the attempt is abandoned.

**What remains.** The confirmation still makes such an add cost more than one to a record of its own, and that load is now at the owners' capacity: of 12 further runs, three refused 1, 1 and 51 adds.
Keeping the backups off for 30 s, even after the owners had withdrawn their limit, changed no count in 8 seeds. The profile was not rerun on real nodes. How much the [barriers of snapshots](hot-record-snapshots-fail.md) lower the capacity was not measured.

**Tests.** In `SaturatedOwnerScenarioTest`, `oneRecordTakesAddsThatWouldOverloadBackups` covers the fix at a slowdown of 14, and kills its mutation. `oneRecordTakesAsManyAddsAsDistinctRecords` is expected to fail at 19.
