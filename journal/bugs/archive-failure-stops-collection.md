# An unwritable `set-aside/` stopped every deletion

**Found by** an independent, model-run review of recovery, and confirmed in the simulator.

**How it showed.** While a node could not set one record aside, it kept a later record that needed no such file.

**Cause.** A failed write ended the pass of `RowCollector`, and every pass starts at position 0. The same pass
deletes former shards and expired outcomes.

**Fix.** After a failure the pass goes on, and skips only the rows that have to be set aside.

**Cost.** Each pass reads those rows again, within the background budget; not measured.

**Test.** `RowDeletionScenarioTest.deletesOtherRecordsWhileArchiveFails`.
