# A restarted node without a shard ignored all members

Found by random seed 231816 at 790d3665, which failed with `unavailable`. No data was lost.

**Symptom.** In a network of two nodes, a member knew only the address of the node that owned nothing. After that node's restart,
none of the member's route requests was answered in 59 s.

**Cause.** A node [ignores members](slow-clock-serves-expired-member.md) until it has agreement on the time. With fewer than four clocks, only a route
shows that they are a majority. A node without a shard starts with no route, and looked one up only for a request that it had admitted.

**Fix.** A node without agreement that ignores a member looks up a route 2 s later (`Dht.seekTimeAgreement`). The rule of agreement is unchanged.

**Cost.** That member's first call waits for the lookup. While a node lacks agreement, members cause at most one lookup every 2 s. Not measured.

**Test.** `SpareNodeMemberScenarioTest`, and its mutation.
