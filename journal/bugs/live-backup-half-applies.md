# An adoption of copies from different times half applies commits

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** The owners of one shard are copied before a transfer, and all other nodes after it. The adopted network has the credit without the debit, and nothing lists the transaction.

**Cause.** Each shard resumes from its own copies, and an adoption does not compare shards.

**Fix to try.** Have an adoption list the commits between the earliest and the latest copy, as a revival does. An export has no such gap.

**Test.** `RestoredBackupScenarioTest#adoptionOfCopiesFromDifferentTimesKeepsTransferWhole` is expected to fail.
