# A revival lowered a version in another shard

**Fixed for snapshots.** Found by seed 2 of `RandomRevivalTest`, after an unrelated change had shifted its messages.

**How it showed.** A snapshot returned version 1 of a key in a healthy shard. The decision shard of that commit then lost its majority, and after the revival the key had version 0.

**Cause.** The reader had followed the write lock to the decision owners, and applied it itself. The learner heard nothing, so no owner of the key knew the outcome when the majority was lost. The revival abandoned the attempt.

**Fix.** A reader applies a followed lock only once some owner of the key has shown that commit. The revival [finds such a record](revival-half-applies.md), and keeps the commit.
Raising the versions of an abandoned attempt's keys was rejected on paper: a lock that only a minority has would then get a version that another commit uses.

**Cost.** A read that meets a commit in flight waits for the first owner of the key to learn it, and for about a second if the learner is silent. Not measured.

**What remains.** A function that waits behind the lock still learns the outcome from the decision owners. If it then declines, it has seen a version that such a revival drops.
Left to try: the same rule for waiters, which would slow every contended record.

**Test.** `RevivedAcceptScenarioTest#revivalOfDecisionShardLowersNoVersionThatSnapshotHasShown`. `#revivalOfDecisionShardLowersNoVersionThatFunctionHasRead` is expected to fail.
