# Some repairs take minutes

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** A repair waits 120 s beside a slow refill. After 12 of 40 nodes were cut off for 45 s, all shards return to their owners within 75 s only in a young network. At an age of 5 minutes it takes 270 s in the simulator, and with 3 of 4 seeds a shard is also copied to a node that had never owned it.

**Cause.** For the second case, the limit on newcomers keeps returning [owners](../owners.md) out, for longer in an older network.

**Attempts.** Exempting the original owners gave four sleeping laptops a majority, and was dropped. Their outages of 1 to 4 minutes overlap those of this test, 45 and 90 s,
so a limit on the outage would give the same laptops a majority after a shorter sleep. The shard has 7 active owners throughout the second case; only its move back waits.

Since owners stay while they are among the 16 closest, the fourth substitute remains an owner, and the shard does not move back at all.

**Test.** `LongOutageScenarioTest#movesShardsBackInOlderNetwork` is expected to fail. It covers the second case with any seed, because it replaces four owners of one shard before they return.
