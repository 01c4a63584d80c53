# The end of a partition starts needless copies

**How it showed.** In `LongOutageScenarioTest`, 12 of 40 nodes are cut off for 45 s. With seeds 1 and 3 of the first six, some of them asked other peers for repair copies,
2 to 4 s after the partition ended. The test had passed by chance.

**Cause.** The 12 nodes had a majority of two shards, and no eligible substitute for one failed owner of each. The end of the partition
brought back substitutes and failed owners together. One reply makes a peer a candidate, but a failed owner needs several at each of four co-owners.

**Wrong guess.** That those nodes had regained a quorum before they heard from every owner. They had never lost it, and that case had a grace period already.

**Fix.** The same 5 s of grace follow a plan that found no substitute. A repair whose first candidate appears late therefore starts up to 5 s later.

**Test.** `LongOutageScenarioTest#movesShardsOnlyBackWhileNodesReturn` with a partition, which now passes with both seeds.
