# A node admits more orphans than its CPU can settle

**Found by** a simulated test of the fix for [declines](declines-exceed-settlement-capacity.md).

**How it showed.** 7 nodes with a CPU slowdown of 8 were offered 400 bookings a second for 60 s, and 95% of the coordinators
vanished with their first locks. Two seeds had 17 and 168 late settlements. With a third vanishing, 300 a second had none.

**Cause.** Overload shrinks the windows of recoveries and aborts, but the admission limit saw only the inbound queue. It kept that
queue at its target by admitting new calls, while the backlog of jobs grew.

**Fix.** While a node is overloaded, the wait of each finished job counts towards the delay of the admission limit, and
a wait of 2 s closes it. It shrinks no budget, so the jobs get the freed capacity. Jobs that stall do not count, because a shard with
no quorum must not close the others. The same two seeds then had no violation, and settled every ID within 26 s.

**A second cause.** That feedback comes too late for a surge. On three nodes with a slowdown of 30 and 200 orphans a second, one node
closed after 3 s. The other two had no finished job that had waited, and 1,327 IDs were admitted in 8 s. The nodes settled about 50 a
second.

**Its fix.** A decision owner predicts the work when it suspects a coordinator. It adds the time of 5 keys at its estimated capacity to a
backlog that drains in real time. Above 4 s the backlog counts as a wait of jobs. It is
at most 15 s, and [a later fix](killed-client-closes-idle-network.md) bounds it further. The factor 5 is the ratio of that run's admitted and settled rates. In 15 runs with 80 to 500 orphans a second and slowdowns of
15 and 30, no ID was late. The factor was not measured on real nodes.

**Failed attempts.** One kept the windows at their size, or growing, up to a delay of 400 ms. More was admitted, and all six runs at a
slowdown of 16 had an ID that was seen settled only after 35 s. Another aborted after 8 s, not 15 s, once 128 IDs waited. It left
272 of 619 late IDs, and would have refused slow clients.

**Cost.** Under overload a node admits fewer calls while it has such a backlog, whoever has caused it. Those two runs committed 182 and
164 bookings, against 177 and 155. Once orphans exceed a fifth of its capacity for seconds, a node limits all new calls, for up to
11 s after the last orphan. That cost was not measured.

**Dropped IDs.** A record owner tracks at most 16,384 IDs whose locks are gone, in each of `LockHolders` and `ReleaseReporter`. It
dropped further ones with only a counter, and now logs that (`DroppedIdLogTest`). Refusing calls at that limit would let one
dead shard close a node to the others. A dropped ID holds no lock, and `resolveOutcome` still settles it.

**Tests.** `OrphanOverloadScenarioTest.admitsNoMoreOrphansThanItCanRecover` has 1,969 late IDs without the first fix.
`admitsNoMoreOrphansThanItCanAbort` has 619 and 748 without the prediction.
