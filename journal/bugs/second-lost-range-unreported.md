# A second loss of the same block is not reported

**Found by** an independent, model-run review of the store, and confirmed by a unit test. It was not reproduced on running nodes.

**How it showed.** The first block of a table was damaged, and the node acted on the report. Before the next checkpoint, about 10 s
later, it stopped, and the new first block was damaged too. The store then opened without those rows and reported nothing.

**Cause.** The key of a report is the start of its range, which was the same both times. The redo log still had the deletion of the
first report, and its replay deleted the second.

**Fix.** The rebuild reads the redo log. If that deletes the key of a report, the report begins at the next possible key. No row is
missed: the first loss had removed the row at the start, and any later write of it is in the log. The format is unchanged.

**Cost.** A rebuild reads the redo log once more.

**Test.** `DamageExtentTest.reportsSecondLossOfFirstBlockBeforeCheckpoint`.
