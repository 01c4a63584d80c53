# one-node-sets-time

**Found by** an independent, model-run test of the clients.

**How it showed.** One of five nodes restarted with a wrong clock while it was cut off from the others. Clients
that reached it first took its clock as the network time. The example booked days that a rival held, and with an
error of a day nothing committed.

**Cause.** After 3 s without a peer, a node released its own clock as its network time, and a client replaced all
of its samples with the first route reply.

**Fix.** A route reply has a time only if no minority can have set it. The node needs as many samples as its
smallest known configuration has owners, or a majority of that number within 5 s of the median. Otherwise it still
answers with routes, and pings its neighbors for their clocks. A client asks until a reply has a time, and fails if
none does.

The same mistake was in the times that owners attach to reads and votes: with one earlier sample, the lower of the
two became the median. Such a time now only refines one from a route reply, and one that contradicts it makes the
client ask again.

The smallest configuration counts, not the largest, because the nodes of a revived shard would otherwise wait for the
clocks of lost owners. A node that is restored to an image in which it was the sole owner, and is cut off, still takes
itself for a whole network.

**Cost.** While a majority is down or its clocks disagree, a node that has restarted tells no time, and
`getNetworkTime` can fail where it answered before. Latency was not measured.

**Test.** `NetworkTimeScenarioTest.ignoresMinorityThatRestartsCutOffWithWrongClock`, with a mutation.
