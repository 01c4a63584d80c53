# A commit that cannot reach one shard locks records of others

**Narrowed.** Found by [attributing the failed bookings](../failure-containment.md) of `regional` in the simulator.

**How it shows.** While a shard has no quorum, up to about 3% of the bookings on other shards fail in the simulator. On 400 real nodes, 7 to 17% did, which has not been measured again.

**Cause.** An attempt has sent its writes when one of its shards is lost. If it may have committed, its other records, most of them hot, stay locked until that shard returns.

**Fix for a lost record shard.** With [conditional writes](../conditional-writes.md), a write without a quorum keeps the `COMMIT` from being accepted, so a recovery abandons the attempt,
also if its client has vanished. That replaces [renunciation](../renunciation.md), which needed every recipient of the accepts.

`simulate --profile regional --scale 0.02 --nodes 50 --cpu-slowdown 10 --warm-up 1s --install-routes --duration 240s`, one run each, with no violation or remaining lock.
The shares are of the bookings whose records all had a quorum. The builds lose different nodes with one seed, and the failures were not attributed again.

| Committed | Seed | Partition | Kill | From 10 s after the kill |
|---|---|---|---|---|
| 63008b43 | 2 | 99.8% | 97.0% | 96.5% |
| With conditions | 2 | 100% | 98.7% | 94.5% |
| 63008b43 | 3 | 100% | 97.2% | 76.3% |
| With conditions | 3 | 100% | 96.8% | 68.9% |

These runs show no clear gain. With no CPU limit, a prototype raised the share in the kill from 98.4 and 98.8% to 99.6%.

**What remains.**

- The lost shard has the attempt's decision record. The record owners cannot tell a `COMMIT` that its lost majority has accepted from one that it has not, so any release could undo a reported commit.
- A [staged commit](../staged-commit.md) whose record shard is lost, if its coordinator or its learner is gone, or if it has relays. Only they can have heard from that shard, so nobody else can tell whether the commit was reported.
- A stored proposal of an earlier release waits for every shard of its writes.
- A live coordinator waits longer for a voted or large write, or if it has met an overload.

**Tests.** `LostShardScenarioTest#servesRecordOfVanishedCoordinatorWhoseOtherRecordShardIsLost` and `#servesRecordOfAcceptedCommitWhoseOtherRecordShardIsLost` pass.
The first of them uses a conditional proposal.
`#servesWrittenRecordWhoseDecisionShardIsLost`, `#servesRecordOfStagedOrphanWhoseOtherRecordShardIsLost` and `RevivalScenarioTest#abandonsStagedAttemptWhoseWriteWasInFlightWithoutRevival` are expected to fail.
