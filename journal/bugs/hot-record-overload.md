# One record cannot take 100 guarded bookings a second

**Open.** Found by the benchmark profile `hot-record --guarded`.

**How it showed.** On 8 shared cores, real nodes refused a third of the calls, and snapshots of the record timed out. They answer every call at 30 bookings a second.

**Cause.** The load exceeds the owners' CPU. How much the [barriers of snapshots](hot-record-snapshots-fail.md) lower the capacity was not measured.

**Fix to try.** Profile that run.

**Test.** `SaturatedOwnerScenarioTest#oneRecordTakesAsManyAddsAsDistinctRecords`, an expected failure. Seven simulated owners at a CPU slowdown of 16 commit every one of 100 adds a second to distinct records,
and 59 to 66% of as many to one record (six seeds). So an add costs more the more are pending on its record. In single runs, the one record took every add at a slowdown of 8, and 92% at 11.
