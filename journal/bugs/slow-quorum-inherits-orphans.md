# IDs settle late when a failure leaves their backlog to a slow owner

Open. Found by random seed 260136 at c8224072, which failed with `late_settlement`. No data was lost.

**Symptom.** A burst of 4,420 declines met lossy links and restarts. One of three owners was then lost, and one of the other two had a CPU slowdown of 16.
30 s later the two still held 885 and 683 locks, and were still settling the burst's IDs.

**Cause.** Admission follows the capacity of the fastest quorum, so that one slow owner limits nobody. When a fast owner fails,
the IDs that were admitted before need the slow one.

**Why it is not fixed.** Admission would have to follow the slowest owner, and so one slow node would limit its shards. That was not tried.

**Test.** `OrphanOverloadScenarioTest.settlesOrphansAfterFastOwnerFails` is expected to fail. With a slowdown of 30, 2,870 of its 3,000 IDs are late.
Its control, without the failure, has none.
