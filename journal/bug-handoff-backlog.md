# A handoff seals its shard with minutes of changes to copy

**Found by** an independent, model-run test of ownership and storage.

**How it showed.** With `--bandwidth-limit 512K`, 26 MB of records and writes of 200 kB a second, a node
needed a full copy. After the seal nothing committed for 120 to 389 s.

**Cause.** `SourceCopy.isCaughtUp` holds once there is a cursor, however many changes lie after it. A delta
sends every changed row in full, and the continuing owners pull it too although they have those rows.

**Not fixed.** No fix was attempted.

**Test.** `RepairDelayScenarioTest.keepsCommittingWhileWipedOwnerIsRefilledOverSlowLinks` is expected to fail.
It delivers the pages of copies every 4 s, and the shard stays sealed for more than 30 s. With pages every 200
ms, it passes. A limit on the simulated uplinks was no use here: it stopped the commits before the seal.
