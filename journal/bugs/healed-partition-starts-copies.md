# The end of a partition starts needless copies

Open. In `LongOutageScenarioTest`, 12 of 40 nodes are cut off for 45 s. With seeds 1 and 3 of the first six, some of them ask other peers for repair copies,
2 to 4 s after the partition ends. They have probably regained a quorum before they hear from every owner. Every shard still returns to its owners within 75 s.

The test had passed by chance. `movesShardsOnlyBackAfterPartition` is now expected to fail.
