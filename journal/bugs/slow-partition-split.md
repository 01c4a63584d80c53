# A partition takes minutes to split in a small network

**Found by** random seed 430407 of 902bcaba, as `not_settled`.

**How it shows.** Three nodes with a retention of 60 s were still splitting one shard, at depth 15, after the check's 5 minutes.
All owners were active. The run ended before its final audit.

**Cause.** The keys of a partition share 24 bits of their position, and a split adds one bit, so the 25th split is the first to divide them.
`EpochProber.getSplitDelayMillis` delayed each split by 10.5 s if the shard has fewer than 7 owners and its chain has a resumption.
A watermark handoff created a new `HandoffPlanner`, which restarted that delay. In the seed, one split took 87 s because of nine such handoffs.

| Nodes | Retention | Simulated time for 25 splits |
|---|---|---|
| 3 | 60 s | 443 s |
| 3 | 7 days | 275 s |
| 9 | 60 s or 7 days | 12 s |

**Wrong guess.** That it needs a restart. These new networks already had one resumption.

**Fix.** A successor with the same incarnations inherits the elapsed delay. A child does so only if its data exceed the split size.
The delay keeps contact with a [conflicting chain](../conflicts.md) from causing the split by which a fork wins, and contact changes the
node count, not the data. `model/Conflict.tla` has no delay and lets a chain split at any time, so it is unchanged.

**Rejected.** No delay for any split by size: a fork that is restored from an oversized shard would split before its first probes.

**Test.** `ListingScenarioTest#oversizedPartitionSplitsWithinFiveMinutesWithThreeOwners`, which failed before.
