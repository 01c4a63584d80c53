# Snapshots of a hot record timed out

Found by `bench --profile hot-record --guarded --scale 0.01`.

**Symptom.** Most snapshots with the hot record failed. Leaving that record out of the validation had hidden this, but
[gave wrong answers](snapshot-real-time-cycle.md).

**Cause.** The record is never quiet, so a read needs a barrier. Ten readers a second each chose their own barrier
timestamp. The barriers overlapped without end, every writer waited its full 4 s, and the writers that passed then
defeated every reader.

**Fix.** The readers of a busy key round the barrier's timestamp up to a common period of the network time, and use only
the first half of the period. A reader keeps its barrier for one more round trip, so that the others finish too.

**Cost.** That profile in the simulator, seed 1, one run each. Seconds, p50 / p99:

| | Hot bookings | Their snapshots | Other bookings |
|---|---|---|---|
| A barrier for each reader (60 s) | 5.2 / 9.6 | timeout | 0.8 / 4.8 |
| **Common periods** (24 s) | 1.7 / 5.5 | 4.7 / 15.8, no timeout | 0.7 / 4.1 |

On real nodes the profile still refused a third of its calls on 8 shared cores, and 88% of the hot ones on 3. That is load
beyond capacity: the simulator, which charges no CPU, answers every call and snapshot, and so do real nodes on the same 3 cores at 30 hot
bookings a second. [The earlier figures](../earlier-figures.md#guarded-updates-of-one-record) has those runs. How much the bursts after each
barrier lower the capacity was not measured.

A member gets these periods [beyond its quota](member-watch-starves-on-busy-key.md).

**Test.** `ReadProgressScenarioTest#overlappingSnapshotsOfHotRecordShareBarriersAndFinish`.
