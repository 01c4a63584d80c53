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

**A fourth cause.** That step is 5 times the capacity. At 20 times, 1,880 calls a second on 7 nodes with the same slowdown, the collapse outlasted the load. A query that four owners had
dropped started the call's first round, with its retransmissions and lookups, so the clients still sent 20,000 lock requests a second when all of them knew of the overload.

**Its fix.** A silent query refuses its call once the wait for admission is over. An unanswered first round goes back to admission once its client knows of an overload.

| Build; 30 s of load, seed 1, one run each | Goodput at 5 times, 3 nodes | At 20 times, 7 nodes | Of 281 calls 5 to 15 s after the latter, committed |
|---|---|---|---|
| Before | 35% | 0% | 54 |
| A prototype in which a silent query refuses | 42% | 3% | 254 |
| The same, and an unanswered round goes back | 42% | 6% | 281 |
| Both, with 7 transmissions and a route lookup for each silent query | 32% | 1% | 165 |
| **Both, with one lookup for a shard after 8 s of silence** | 41% | 3% | 281 |

**Cost.** A client that has met a limit in the last 30 s refuses a call after 12 s of a blackout, where it could have committed later. See also [stale routes](overload-hides-stale-route.md).

| Not kept | Goodput at 5 times | At 20 times |
|---|---|---|
| Alone: an unanswered first round waits 1.2 s from its first transmission | 25% | 1% |
| Alone: only one owner sends its rejection; the client retransmits when that owner has dropped the request | 15% | 0% |
| Those two together | 4% | 1% |
| On the third row: an unanswered round is retransmitted to one owner | 37% | 2% |
| On the third row: a route request goes to one node under overload | 42% | 6% |
| On the third row: the inbound queue drops after 500 ms | 43% | 4% |

**Not fixed:** the first 10 s at 5 times the capacity of those slow nodes, and their goodput at 20 times. Nodes that are three times as fast commit little for 6 s at 20 times, and then 70% of their capacity. Rejecting each new client's first round once takes all of the nodes' CPU, even with no retransmission in the
first 1.2 s. A client asks for admission first only after it has been rejected. Asking always would cost every call a round trip, and was not built.

Later experiments, none kept, with seed 1 and one run each. Most also had earlier [route lookups](overload-hides-stale-route.md), which alone cost about 10 points at 5 times.

| Change | Goodput at 5 times | Its seconds 2 to 7 | At 20 times |
|---|---|---|---|
| None | 40% | 6% | 2% |
| The inbound queue serves the newest source once the oldest has waited 400 ms | 22% | 0% | 2% |
| The same from 200 ms, with the served datagram's wait as the signal | 8% | 3% | 3% |
| Each rejected first round warns 8 clients of the last 15 s; most of these clients were idle for longer | 25% | 7% | 1% |
| Every call starts with a query | 39% | 5% | 35% |

Asking always thus ends the collapse at 20 times, but not that of the first seconds, which must have a further cause.

**Late refusals.** With members on 7 nodes and a slowdown of 10, 11 to 13% of the refusals take over 2 s, and at least 94% of those are of calls from the step's first 10 s.
The mean limit is still high then, so calls wait, and later calls with lower ranks pass them.

| Not kept | Refusals above 2 s | Why not |
|---|---|---|
| The median limit of 3 s instead of the mean | 958 against 1,191, at 5 times | It would refuse calls after a backlog of 1.5 s |
| Also a horizon of 1 s instead of 5 s for new calls | 713 | A closed loop of 256 had 3,613 refusals instead of none |
| The mean limit is at most the rank at which the offers reach the capacity | 2,872 against 6,223, at 20 times | The calls that queue during a pause would count as such a step; not measured |

**The cause of the first seconds.** In the test's step, receiving and rejecting one first round of each call takes 86 to 94% of the nodes' CPU
until each client has been rejected once. No order of service can recover that time. Over wide-area links the limit also
oscillates, because admissions raise the capacity estimate a second before their work arrives.

| Not kept; goodput / refusals above 2 s, at 5 times for 20 s, 7 nodes, one run each | 100 near members | 1,000 far members | 1,000 far clients |
|---|---|---|---|
| None | 78% / 21% | 53% / 35% | 35% / 38% |
| A: admitted callers are served first, a rejected snapshot warns its member, and the capacity rises slowly | 81% / 24% | 54% / 28% | 34% / 31% |
| B: A, and new calls are refused at once behind 3 s of work | 82% / 11% | 57% / 10% | 33% / 17% |
| C: B, with admissions counted 1 s late in place of the slow rise | 82% / 10% | 61% / 14% | 61% / 9% |

The far columns use estimated capacities. A closed loop of 256 from an idle start had no refusal before or with A, 27% with B and 67% with C.
A and C each failed one test of `OrphanOverloadScenarioTest`. C is the commit "Serve admitted callers first, and refuse a step's
excess at once", and B its successor.

**A fifth cause,** found when [conditional writes](../conditional-writes.md) made the collapse outlast the load again. A node served all waiting datagrams of one client in a row.
Those were copies of one first round and of one route request, so it spent several rejections on each client, while the datagrams of most other clients expired.

**Its fix.** A client with few waiting datagrams gets one in each turn (`FairQueue`). The long turn remains for co-owners and for busy clients such as gateways.

| Build; seeds 1 to 4 on 3 nodes, and 1 and 2 on 7 | At 5 times, commits in seconds 16 to 21 | At 20 times, commits in 30 s | Last refusal after that load, s |
|---|---|---|---|
| Conditional writes, seed 1 | 18 | | 5.4 |
| A route request goes to one node under overload | 46 to 56 | 53 and 79 | 4.6 and 4.7 |
| Also, the lookup of a cached route is not retransmitted under overload | 39 to 66 | 113 and 123 | 3.1 and 4.8 |
| Also, that lookup is retransmitted only after 1.2 s | 66 to 101 | 159 and 167 | 5.6 and 6.0 |
| **Only the short turn** | 118 to 179 | 262 and 337 | 2.8 and 3.4 |
| The short turn, and the three changes of lookups | 100 to 165 | 303 and 323 | 1.2 and 5.3 |

The wrong guess was that the route requests, the most frequent message, were the cause. With the short turn, 12 more seeds had 106 to 166 commits, and 8 more a last refusal after 1.8 to 4.4 s.
Before conditional writes, the first column had 225 to 256.

**A sixth cause.** With conditional writes, each owner copies its vote to four backups, and the 7 nodes stayed 96% busy at the base load. A client that knows of an overload now proposes
after the votes, with no backups, if it has read-locked all of its keys. That costs half a round trip. At 20 times, 10 seeds had 252 to 414 commits, and a last refusal after 2.0 to 6.4 s.
With the change, 15 seeds had 316 to 641, and 1.6 to 4.8 s. The test allows 5 s, so its margin is small.

Attempts with voted keys [now use no backups under overload](hot-record-overload.md) either. That cannot help the first seconds, whose clients know of no overload, and their test still fails.

**Test.** `FairQueueTest#servesEachClientOnceBeforeRetransmissions` covers the turn, and `OverloadScenarioTest#commitUsesNoBackupsUnderOverload` the backups. `CpuOverloadScenarioTest` has the regression tests, among them
`verySlowNodesSettleEveryIdOfFloodAndServeAgain`. `LoadStepScenarioTest.keepsCommittingAfterStepFromManyClients`
is expected to fail: in seconds 2 to 7 of a step from 25 to 500 calls a second from 4,000 clients, few calls commit.
From 50 clients, 139 did. `commitsAgainWhileStepFromManyClientsLasts` has 8 commits without the last fix.

**Fixed** by [serving rejections last](../admission-control.md), and dropping most of them unread. That test passes.
