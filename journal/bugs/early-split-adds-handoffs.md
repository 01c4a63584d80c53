# A growing network makes more handoffs than its bound

Open. While 300 simulated nodes join, the founder must activate fewer than 70 configurations. That held on 19 of 20 seeds before the [even load](../even-load.md), and now fails on all three that were tried.

**Cause.** A quarter of the shards split early, so that whole shards can fill a node's share. These nodes then have 160 shards in place of 128.

| Build; seeds 1 and 2 | Founder's activations | Those of all nodes |
|---|---|---|
| **Today;** 71 with seed 3 | 71; 80 | About 5,000 |
| A later first offer of a surplus shard | No gain | |
| The owners of an oversized shard do not stay | 71; 69 | About 4,360 |
| No owner stays | 71; 74 | |
| No early split | 68; 67 | About 3,600, but the fullest node has 1.34 times the mean, against a limit of 1.2 |

**To try.** The third row, with early splits only once the node count has been steady for a minute.

**Test.** `BenchmarkRunTest#formsALargeNetworkWithoutPilingShardsOnTheFirstOwners`, an expected failure from 70 to 86 activations. More, or any other failed assertion, fails the test.
