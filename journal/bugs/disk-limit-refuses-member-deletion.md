# A member cannot delete above the disk limit

**Found by** a model-run test of full disks.

**Cause.** A delegate writes the member's receipt like a record. `LockVoter` counted its value as added data, and refused it.

**Fix.** No receipt counts against the disk limit. A transaction that adds data is still refused on that record.

**Test.** `DiskLimitScenarioTest.acceptsDelegatedDeletionButNoValueAboveDiskLimit`.
