# An imported member's ID was reported as aborted

Found by an independent, model-run test of credentials.

**Symptom.** After an export and import, a full invite repeated a member's committed request. It was
told `aborted` and to retry with a new ID, although the records had the write.

**Cause.** A client resolves an ID that it may not commit, and that path did not look for an import.

**Fix.** The owners' [import watermark](own-id-reapplied-after-import.md) expires the ID on every
path, at that fix's cost.

**Test.** `TransactionIdScenarioTest#administratorAbortsOnlyMemberIdsThatAreYoungerThanImport`.
