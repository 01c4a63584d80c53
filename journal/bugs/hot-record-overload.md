# One record cannot take 100 guarded bookings a second

**Open.** Found by the benchmark profile `hot-record --guarded`.

**How it showed.** On 8 shared cores, real nodes refused a third of the calls, and snapshots of the record timed out. They answer every call at 30 bookings a second.

**Cause.** The load exceeds the owners' CPU. How much the [barriers of snapshots](hot-record-snapshots-fail.md) lower the capacity was not measured.

**Fix to try.** Profile that run.

**Test.** None. It depends on the speed of real processors.
