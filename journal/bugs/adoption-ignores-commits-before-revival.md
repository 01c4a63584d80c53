# An adoption ignored every commit before a revival of another shard

**Fixed.** Found by an independent, model-run test on real processes. It is a case of [live-backup-half-applies](live-backup-half-applies.md).

**How it showed.** One shard is copied, a transfer commits, and the other shard is revived and then copied. The adopted network opened with the credit and without the debit.

**Cause.** The comparison ignored all commits up to the latest revival of any shard.

**Fix.** A revival explains a lost write only in its own shard. A lost receipt counts if its shard has neither a later revival nor a later commit.

**Cost.** If a revival has expired a commit in another shard, and that shard has committed nothing since, an adoption of consistent copies needs `recover --open`.

**Test.** `CommitComparisonTest#revivalExplainsOnlyLossInItsOwnShard`, with a mutation.
