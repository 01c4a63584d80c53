# A commit that cannot reach one shard locks records of others

**Found by** [attributing the failed bookings](../failure-containment.md) of `regional` in the simulator.

**How it shows.** While a shard has no quorum, 3 to 7% of the bookings on other shards fail.

**Cause.** An attempt has its read locks when one of its record shards is lost. Its COMMIT is chosen, but `WriteDelivery` announces no outcome until every write has a quorum.
Its other records, most of them hot, stay locked until that shard returns.

**Status.** Open. The two options exclude each other:

| Option | Frees | Failed bookings that met such a lock, in three runs |
|---|---|---|
| A chosen COMMIT is applied on the shards that have its writes | These locks | 25, 44 and 28 |
| Record owners fence an attempt whose decision shard is lost, so a chosen COMMIT is conditional on its writes | Read locks whose decision shard is lost | 5, 3 and 3 |

Fences also save every booking a round trip, and the booking's p99 ranks first, so the first option was neither modelled nor built.
A shorter time between an attempt's grants and its writes leaves fewer such locks.

**Test.** `LostShardScenarioTest#servesRecordOfChosenCommitWhoseOtherRecordShardIsLost`, an expected failure.
