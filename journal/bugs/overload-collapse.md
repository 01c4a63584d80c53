# Nodes stayed saturated after an overload

**Found by** the fault test, and benchmarks of bursts.

**How it showed.** With the optimizing compiler, IDs were unsettled 110 s after `fault-test --faults
OVERLOAD`. At 20 times the capacity, little committed.

**Cause.** A node with long iterations reported no queueing delay, so its budgets stayed open; see [node
CPU](../node-cpu.md). Rejected first rounds alone exceeded the capacity; see [admission](../admission.md).

**Partly fixed** by those two changes. One later run of that fault test on two cores passed, with every
observed settlement within 15.5 s.

**A third cause.** In the simulator, with three nodes and a step from 25 to 500 calls a second from 4,000 clients, the collapse did not end: 49 calls
committed in the 29 s after the step's first second. A client with a short round trip sent its first round about six times while the first copy waited in
the owners' queues, and then did the same with a route lookup. Each node was sent up to 3,700 lock requests and 4,100 route requests a second, and
answered about 500.

**Its fix.** A first round or a route request that nobody has answered after three transmissions waits 1.2 s for each further one. Either half alone
left the collapse in place for 20 s or more. With both, commits return 12 s after the step, at about 55 a second.

**Cost.** After a blackout of its own link, a client with a short round trip resumes up to 1.2 s later. That was not measured.

**Not fixed:** those first 12 s. Rejecting each new client's first round once takes all of the nodes' CPU, even with no retransmission in the
first 1.2 s. A client asks for admission first only after it has been rejected. Asking always would cost every call a round trip, and was not built.

**Test.** `CpuOverloadScenarioTest` has the regression tests, among them
`verySlowNodesSettleEveryIdOfFloodAndServeAgain`. `LoadStepScenarioTest.keepsCommittingAfterStepFromManyClients`
is expected to fail: in seconds 2 to 7 of a step from 25 to 500 calls a second from 4,000 clients, few calls commit.
From 50 clients, 139 did. `commitsAgainWhileStepFromManyClientsLasts` has 8 commits without the last fix.
