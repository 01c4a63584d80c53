# A revival committed a refused append

**Fixed.** An independent, model-run test saw a refused transaction's append appear after a revival, in one run. Reading found this path to it, and the simulator reproduced it. Whether that run took this path is unknown.

**How it showed.** One decision owner accepts an append's `COMMIT`, and the others abort the ID. A rival appends to the same key, and its owners restart. The majority of the decision shard is then lost. The revival commits the aborted ID.

**Cause.** A record did not name its last guarded update, so its timestamp counted as [evidence](../revived-accepts.md) of the attempt. Both appends get the same timestamp if the record is dated ahead of the clocks.

**Fix.** A record stores the attempt of its last guarded update, and only that is evidence. The list of a revival and the check after `--keep` use it too.

**Cost.** 9 bytes in each such record. A guarded update that an earlier release has applied is no evidence any more.

**Test.** `RevivedAcceptScenarioTest#rivalAppendWithSameTimestampProvesNoCommit`.
