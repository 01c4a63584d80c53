# Damage to different records of one page stops a shard

**Found by** an independent, model-run test of storage.

**How it showed.** Two of three stopped owners each had one flipped bit, in different records of one page. The
shard stayed down, although each record was intact on a majority.

**Cause.** A checksum covers a whole page, so each store loses all records of that page. `ResumptionMerge`
then needs a majority that has the page. It cannot trust the third owner alone, which may have missed a
commit.

**Not fixed.** No fix was attempted.

**Test.** `DamageExtentTest.keepsIntactRecordOfDamagedPage` is expected to fail. It shows the cause in one
store, not the outage: in the simulator, a lost page at two owners is the case that
`RepairScenarioTest.recordDamagedAtBothVotersIsNotReplacedByOlderVersion` requires to stay unavailable.
