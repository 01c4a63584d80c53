# A repair waits for a slow peer while a fast one is free

**Found by** an independent, model-run test of repairs.

**How it showed.** One of 3 owners of 30 MiB was killed. The closer of two spare nodes had a downlink of 1
Mbit/s. There was no repair within 90 s, and a second kill ended the quorum.

**Cause.** `OwnerSelection` takes the closest peer, `StagingRound` polls it with no deadline, and
`HandoffDriver` makes no other plan meanwhile.

**Fix.** After 30 s, times 4 for each owner that the shard can still spare, `HandoffDriver` also stages a plan
without the peers that it is waiting for. The plan that is ready first is elected. A deadline would restart
every copy that is long because of its size or its sources.

**Cost.** A long repair can move twice the data; not measured. Slow owners and a second slow substitute needed
[another fix](slow-refill-blocks-repair.md).

**Test.** `RepairDelayScenarioTest.replacesFailedOwnerIfFirstSubstituteIsSlow`.
