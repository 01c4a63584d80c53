# A shard that has shrunk does not grow back for minutes

**Found by** an independent, model-run test of recovery from faults.

**How it showed.** One of 5 nodes restarted. Two others were then down for 12 s, so the shard shrank to 3 owners. After their
return it kept 3 owners for 146 s, and the loss of 2 of the 5 nodes left it without a quorum. By default the wait could last 20 minutes.

**Cause.** `OwnerSelection` refused to grow to a majority of newcomers, and the restarted owner counted as one. Four nodes of 7 that
returned together were held back in the same way. A second wait had the same effect: a node that had been cut off repeatedly stayed
ineligible for up to 16 eligibility delays, also when no other node could fill the shard.

**Fix.** The limit on newcomers gives way for growth, as it does for a repair; proven peers still come first. A node skips the backoff
of its eligibility delay if the shard at its position has fewer than 7 owners, the reachable nodes suffice for two more, and the
eligible ones do not. On five processes, the shard now has 5 owners 12 s after the return.

**Cost.** In a network with too few proven peers, newcomers can get a majority: 4 laptops that join 3 servers and sleep at once stop
the shard until one wakes. An unreliable node that a shrunk shard needs is tried again after each eligibility delay. Neither is measured.

**Tests.** `GrowthScenarioTest`, and `mutations/growth.toml`.

**Left.** Growth waits up to 2 minutes for an overload to end, as a move does. A node that no shard needs keeps its backoff, so the
[full fault test](intermittent-fault-test.md), which waits until every node is eligible, can still exceed its limit.
