# An adoption of copies from different times half applies commits

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** The owners of one shard are copied before a transfer, and all other nodes after it. The adopted network has the credit without the debit, and nothing lists the transaction.

**Cause.** Each shard resumes from its own copies, and an adoption does not compare shards.

**Why no fix makes it whole.** No copy has the debit, and the value before the credit is [erased](../../docs/storage.md#erasure), so an adoption can neither finish nor undo the transfer. It could only refuse to serve. Take two runs:

1. The owners of the debited key stop and are copied. They restart, the transfer commits, and the other nodes stop and are copied.
2. The same owners stop and are copied, and stay down. A transaction that only credits the other key commits, and the other nodes stop and are copied.

Run 2 is a move of stopped nodes, which loses nothing and must serve the credit. Run 1 must not. An outcome names the position of its first write, and no other, so the copies differ only in some cases.

**Fix to try.** Run the revival's check for lost writes at an adoption, and keep a shard closed if it finds one. Storing every shard of a commit would cover all cases.

**How to avoid it.** Stop all nodes before the first copy, or use an export. For copies from different times, [a revival](../../docs/recovery.md#keeping-the-invites) with `--since` lists the commits to check.

**Test.** `RestoredBackupScenarioTest#adoptionOfCopiesFromDifferentTimesKeepsTransferWhole` is expected to fail.
