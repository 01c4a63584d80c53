# After a partition, a client's nodes found no route for up to 30 s

Partly fixed. Found by random seeds 235526 and 237138 at 790d3665, which failed with `unavailable`. No data was lost.

**Symptom.** A client reached only nodes that had restarted in a partition, with disks from the network's first seconds. 5 and 8 s after the partition
had healed, its read failed. Repeated at once, it succeeded in both runs.

**Cause.** Those nodes had each other in their routing tables, so they tried their missing addresses only every 30 s. Until then their
route lookups searched their own side. In 235526 the stale answers also counted as the lookup that [shortens a call](ended-outage-fails-first-call.md) after an outage.

**Fix.** A route lookup that no owner confirms brings that attempt forward, to 8 s after the last one, as the
[lookup of a missing owner](healed-partition-hides-moved-owner.md) does.

**Cost.** While a requested shard has no reachable owner, a node tries missing addresses every 8 s instead of every 30 s. Not measured.

**A second cause.** In 237138 every address that the two nodes knew had changed, so only the other side could make contact. That side misses nothing, and
tried failed peers every 30 s, with four transmissions within about a second.

**Its fix.** Those four transmissions are now 7.5 s apart, so their number is the same. An interval of 8 s would have nearly quadrupled them in every network that has
ever lost a node, and was not built.

**What is left.** A node with six or more peers tries one missing address in each interval, so many lost nodes can delay the contact.
`IsolatedSpareScenarioTest#readsThroughSpareWhosePeersMissManyAddresses` is an expected failure: with 40 lost nodes, a read that starts 8 s after the partition has ended fails.
A client that has seen the outage can also fail one more call while its nodes make contact.

**Not built.** Each failed address could be probed in every interval by the live node that is closest to it. That traffic would continue for good after any loss of nodes,
and an idle node already uses 14.7 of its 15 MB a day.

**Tests.** `readsThroughSparesThatKnowAddressOfOwner` and `readsThroughSpareThatKnowsNoAddress` in `IsolatedSpareScenarioTest`, and their mutations.

**Open conditions.** A client reaches only nodes that restarted during a network partition and know no current address of the others. Its calls wait for up to 8 s after the partition ends. They may fail for longer if each of the others has six or more peers and misses many addresses.
