# An ID was expired, and later aborted

Found by an independent, model-run test of the fixes to IDs and import.

**Symptom.** An import had reached the shard of a record, and not the shard of a retried ID. The retry was expired. Every later
call was told aborted, also after the import, although the export might hold the ID's effects.

**Cause.** The retry committed a plain aborted receipt to make its result final.

**Fix.** That receipt has a reserved fingerprint, and every call that finds it reports expired (`AbortedReceipts`). It costs 8 bytes in such a receipt.

**Limits.** The first call of a bound ID writes no receipt, so that ID may later be aborted, which is true. If a retry vanishes before its receipt,
the owners abort the ID as they would [before the import](id-reapplied-after-import.md).

**Test.** `ImportExpiryScenarioTest#idThatPartialImportHasExpiredNeverCommits`.
