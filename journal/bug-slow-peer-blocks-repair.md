# A repair waits for a slow peer while a fast one is free

**Found by** an independent, model-run test of repairs.

**How it showed.** One of 3 owners of 30 MiB was killed. The closer of two spare nodes had a downlink of 1
Mbit/s. There was no repair within 90 s, and a second kill ended the quorum.

**Cause.** `OwnerSelection` takes the closest peer, `StagingRound` polls it with no deadline, and
`HandoffDriver` makes no other plan meanwhile.

**Not fixed.** No fix was attempted.

**Test.** `RepairDelayScenarioTest.replacesFailedOwnerIfFirstSubstituteIsSlow` is expected to fail. If the
other spare node is the slow one, the shard is repaired.
