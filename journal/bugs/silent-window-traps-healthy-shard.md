# A shard stayed unavailable after its silence, behind the calls to a lost shard

**Found by** an independent, model-run test, on 12 nodes. One of two shards had no quorum, and a gateway got 10 listings a second for it.
After a UDP block of 4 s, every read of the healthy shard got 503 after 5 s, for 25 s to more than 40 s.

**Cause.** The fix of [lost-shard-listings-block-healthy-shards](lost-shard-listings-block-healthy-shards.md) gave all silent shards one window.
One unanswered call marked the healthy shard as silent. Its calls then queued behind those of the lost shard, and were refused before they sent a request.
Only a quorum's reply clears the mark.

**Fix.** Each silent shard has a probe window for one call. A new call uses it if it is idle, and otherwise the shared window.
No message or timing changes while no shard is silent. A full window for each silent shard was not built:
overloaded owners are silent too, and would get 32 calls for each shard.

**Cost.** A client runs one more call for each silent shard.

**Queued calls.** Calls that were already in the shared window's queue stayed there when the silence ended, and were refused. Such a call now checks its shards every 250 ms, and moves to the first window once none is silent.

**What remains** (from the code). A call that also needs the lost shard can occupy the probe window, for five round trips at a time.

**Tests.** `LostShardListingScenarioTest#servesShardAfterItsOwnSilenceWhileListingsArrive` and `#servesCallsThatWereQueuedDuringSilenceOfTheirShard`.
