# A commit that cannot reach one shard locks records of others

**Found by** [attributing the failed bookings](../failure-containment.md) of `regional` in the simulator.

**How it shows.** While a shard has no quorum, up to 4% of the bookings on other shards fail.

**Cause.** An attempt has sent its writes when one of its shards is lost. It may have committed, so its other records, most of them hot, stay locked until that shard returns.

**Partly fixed** by [renunciation](../renunciation.md). The locks still stay in these cases:

- The lost shard has the attempt's decision record.
- The coordinator, the learner, a backup or a waiter that has the accepts is gone, or the coordinator has met an overload.
- The decision shard has changed its epoch since it granted the receipt.

**Test.** `LostShardScenarioTest#servesRecordOfVanishedCoordinatorWhoseOtherRecordShardIsLost`, an expected failure.

**Open conditions.** A shard loses its majority during a commit. If it stores the transaction's ID, or if the client or the learner vanishes too, the transaction's records in other shards stay locked until the shard returns. In the benchmark `regional`, up to 4% of the bookings on healthy shards fail.
