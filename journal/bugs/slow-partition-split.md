# A partition takes minutes to split in a small network

**Found by** random seed 430407 of 902bcaba, as `not_settled`.

**How it shows.** Three nodes with a retention of 60 s were still splitting one shard, at depth 15, after the check's 5 minutes.
All owners were active. The run ended before its final audit.

**Cause.** The keys of a partition share 24 bits of their position, and a split adds one bit, so the 25th split is the first to divide them.
`EpochProber.getSplitDelayMillis` delays each split by 10.5 s if the shard has fewer than 7 owners and its chain has a resumption.
A watermark handoff creates a new `HandoffPlanner`, which restarts that delay. In the seed, one split took 87 s because of nine such handoffs.

| Nodes | Retention | Simulated time for 25 splits |
|---|---|---|
| 3 | 60 s | 443 s |
| 3 | 7 days | 275 s |
| 9 | 60 s or 7 days | 12 s |

**Wrong guess.** That it needs a restart. These new networks already had one resumption.

**Status.** Open; no fix was tried. The delay is a safety rule of [conflicts](../conflicts.md). A successor with the same owners could
inherit the elapsed delay, which needs a model first.

**Test.** `ListingScenarioTest#oversizedPartitionSplitsWithinFiveMinutesWithThreeOwners`, an expected failure.
