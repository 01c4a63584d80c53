# A revival lowered a version in another shard

**Partly fixed.** Found by seed 2 of `RandomRevivalTest`, after an unrelated change had shifted its messages.

**How it showed.** A snapshot returned version 1 of a key in a healthy shard. The decision shard of that commit then lost its majority, and after the revival the key had version 0.

**Cause.** The reader had followed the write lock to the decision owners, and applied it itself. The learner heard nothing, so no owner of the key knew the outcome when the majority was lost. The revival abandoned the attempt.

**Fix.** A reader applies a followed lock only once some owner of the key has shown that commit. The revival [finds such a record](revival-half-applies.md), and keeps the commit.
Raising the versions of an abandoned attempt's keys was rejected on paper: a lock that only a minority has would then get a version that another commit uses.

**Cost.** A read that meets a commit in flight waits for the first owner of the key to learn it, and for about a second if the learner is silent. Not measured.

**Functions.** One that waited behind the lock also learned the outcome from the decision owners, and so saw a version that such a revival drops. A waiter now has the same rule.
It forwards the `COMMIT` to the key's owners, whose next grant shows it. That adds up to one round trip for each commit of a contended record.

| `simulate --profile hot-record --scale 0.01 --seed 1`, one run each | Reported commits of that record in 60 s |
|---|---:|
| Before | 81 |
| The waiter waits for the learner's announcement. A member that coordinates its own attempt does this | 30 |
| The waiter forwards the outcome. Chosen | 66 |
| The same, with no wait for a commit of the key's own shard. Rejected, because that shard may split | 54 |

**A crash of the key's owners.** They showed an applied commit at once, and synced it up to a second later. If all were killed in between, they had only the lock again, and the revival abandoned the attempt.
An independent, model-run test found that with real processes. An owner now delays a reply to a read, a listing or a fetch until such a commit of another decision shard is durable (`DurableReplies`); a grant always waits for a sync.
The first read of the key after that commit therefore takes one sync longer, unless another sync has covered it. A listing waits for such a commit of any key of the node. Commits need no further sync. Not measured.
`UnsyncedCommitScenarioTest` covers snapshots and listings; the fetch has no test. By reading, an export and the change feed do not wait.

**What remains.** One owner of the key satisfies the rule. If it stops before another learns the commit, the revival finds no evidence, and the version falls although its shard has kept a quorum.
An independent, model-run review found that, and reproduced it for a snapshot and a function. Left to try: a reader waits until a quorum of the key's owners shows the commit.
`RevivedAcceptScenarioTest#revivalLowersNoReadVersionAfterLossOfOnlyInformedKeyOwner` is expected to fail. `model/RevivedAccept.tla` has the rule, and this case as `InformedOwnerIsUnreachable`.

**Tests.** `RevivedAcceptScenarioTest#revivalOfDecisionShardLowersNoVersionThatSnapshotHasShown` and `#revivalOfDecisionShardLowersNoVersionThatFunctionHasRead`.
`LockingReadScenarioTest#waitersCommitInOrderWithNoAnnouncementAndNoRetry` now lets the forwarded outcomes pass, and expects the owners to have applied them.
`ConditionalWriteScenarioTest#keepsCommitThatOnlyWaiterHasProven` observes the waiter's proof in its forwarded outcome, and no longer in its function's read.
