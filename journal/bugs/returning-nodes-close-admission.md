# Bookings are refused after the nodes of a regional failure return

Open. In [simulated kills of 30% of 50 nodes](../renunciation.md#runs) that are 40% busy and lose 3 to 5 of 21 shards, 10 to 31% of the bookings from 10 to 40 s after the restart failed.
None did on 400 lightly loaded nodes, or when no shard was lost.

The nodes' message cost grows to three times the normal one during the outage, and peaks at nearly four times just after it. Copies are little of that peak.
Most of the excess is reads of receipts, route lookups and questions about overdue locks: every owner of every record of an open ID sends its own.
[One probe for each shard](../renunciation.md#two-more-changes) halved the reads.

**Test.** `SaturatedOwnerScenarioTest#bookingsCommitTenSecondsAfterKilledNodesReturn`, an expected failure: 8 of 24 slow nodes are down for 30 s. On six seeds, 15 to 51% of the bookings from 10 to 20 s after the restart failed, and none before the kill.

**Later attempts,** in that test with seeds 1 and 2, one run each. With [no backups under overload](hot-record-overload.md), 18 and 23% of the bookings failed. When an owner also waited 4 s longer before it asked about a lock for which no call waited,
37 and 15% did; that was not kept. By the simulator's costs, a booking then takes over twice the normal work: about a fifth of it is route lookups, and a sixth questions about locks.

With [the later admission](../admission-control.md) and the quick refusals of lost shards, 68 of the test's 150 bookings are refused. The returning owners are saturated,
with up to 1 s of queue, and their shards' limits refuse bookings while other nodes are half idle.
