# A node with a replaced disk refuses a shard that fits its limit

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Three nodes with `--disk-limit 20M` held 17.75 MB each. One got an empty disk, and 125 s
later the shard still had 2 of 3 owners. Neither the log nor `status` gave a reason.

**Cause.** `CopyManager.reserveSpace` added a margin of 25% to every copy, and only counted its refusals.

**Fix.** A repair needs no margin, and neither does a shard with fewer than 7 owners. A refusal is logged, and
`status` warns of it.

**Failed attempt.** Exempting only repairs left real processes failing: the first request, 2 s after the start,
was not marked as a repair, and a refusal declines all shards for 10 minutes. With 7 owners that was
[another bug](replaced-disk-declines-ten-minutes.md).

**Cost.** A repair can take a node above its limit, where it refuses new data and asks to be replaced.

**Tests.** `RepairDelayScenarioTest.refillsReplacedDiskIfShardTakesMostOfDiskLimit` and
`warnsIfShardExceedsDiskLimitOfReplacedDisk`.
