# Scale: from 100 to 40,000 nodes

## Problem

Latency, per-node state and upkeep should not grow with the network, and nothing had run above 200
nodes. The simulator is one thread, and `standard` at 40,000 nodes is 120,000 bookings/s.

## Method

The `growth` profile keeps one workload, that of `standard` at scale 0.1 (500,000 records, 300
bookings/s, 4,000 clients), and changes only the number of nodes. Contention per key, delay, loss,
churn and vanishing coordinators are those of `standard`. Data and load per node fall as the network
grows; tasks take no simulated time, so this says nothing about CPU or disk.

Every network forms through real joins, handoffs and splits, over links of 5 to 15 ms, growing by 2%
each 20 ms. Two things are constructed: the initial records are written straight into the stores,
and at 40,000 nodes the clients were given the shard map instead of downloading it.

```sh
OPTIONS=--protocol=oneRoundSnapshots=true,backupCount=7,prefetchOnConflict=true
./quorate simulate $OPTIONS --profile growth --nodes 1000 --duration 60s --idle 30s --json
./quorate simulate $OPTIONS --profile many-clients --duration 60s --idle 30s --json
./quorate simulate $OPTIONS --profile growth --nodes 40000 --install-routes \
  --warm-up 10s --duration 30s --idle 12s --json    # 18 GB of heap, about 30 minutes
```

## Result

Each column is one run with seed 1. Every booking whose coordinator stayed committed, the history
check found no violation, and no lock was left. The 40,000-node run used an earlier build, with a
prototype of `--install-routes`; on that build, 100 nodes gave 1,046 / 2,471 ms. Short runs of nearly
the same build differ by up to 10% at p99.

| Nodes | 100 | 1,000 | 5,000 | 5,000, with 35,000 clients | 40,000 |
|---|---|---|---|---|---|
| Bookings; nodes killed | 18,033; 0 | 18,017; 0 | 17,623; 7 | 18,230; 7 | 9,022; 31 |
| Booking p50 / p99, ms | 987 / 2,218 | 995 / 2,366 | 998 / 2,169 | 1,018 / 2,278 | 1,049 / 2,436 |
| Against 100 nodes of the same build | | +1% / +7% | +1% / −2% | +3% / +3% | 0% / −1% |
| Shards; size of their map, kB | 19; 5.4 | 210; 60 | 1,035; 295 | 1,035; 295 | 8,216; 2,344 |
| Roles, mean / maximum | 1.3 / 3 | 1.5 / 4 | 1.5 / 4 | 1.5 / 4 | 1.4 / 4 |
| Routing entries, mean | 42 | 70 | 88 | 88 | 107 |
| Cached routes, mean / maximum | 23 / 33 | 62 / 310 | 24 / 1,523 | 34 / 1,523 | 5 / 492 |
| Stored metadata, mean, kB | 5.6 | 6.7 | 6.6 | 6.6 | 6.2 |
| Idle B/s, mean / p99 | 628 / 2,048 | 206 / 566 | 211 / 443 | 209 / 447 | 195 / 783 |
| Nodes that own data | 100% | 100% | 99.96% | 99.96% | 99.97% |
| Share of the key space against the mean, p99 / maximum | 1.8 / 1.8 | 2.2 / 3.35 | 2.8 / 2.8 | 2.8 / 2.8 | 2.8 / 4.2 |
| Owners among the 7 closest | 100% | 100% | 100% | 100% | 99.98% |

Keys are hashed, so the share of the key space is that of data and of expected load. At 40,000 nodes
the whole simulation held 6 GB, and the nodes about 80 kB each after joining; peers share message
objects there, so a process needs more.

Idle bytes are encoded messages sent, without datagram headers. They include the first
reconciliation of each shard, which falls soon after it forms. With `--datagrams`, 100 nodes of
35,000 records each sent 478 B/s of UDP payload over 2,400 idle seconds, for 326 B/s of messages in
2.7 messages/s: headers and padding add about 56 bytes a message.

## What did not scale

| Defect | How it showed | Change |
|---|---|---|
| A shard split before its owners moved, so the first 7 owners inherited every shard | 1,000 nodes had not formed after 75 s of CPU, 60% of it in heartbeats | Split first only if a majority of the owners lie in the shard. 2,000 nodes then formed in 46 s |
| One route request made a node look up the whole map | By reading: 8,000 lookups for each node that any client asks | A request without a route pays for 512 lookups; the sweep is faster in a large network |
| A lock holder looked up the receipt's route for each overdue lock | 4.6 route lookups per booking at 5,000 nodes, 0.09 at 100 | Ask the backups that the lock request names: 1.0 per booking |
| A client took its clock from a route listing, which is in transfer for several round trips | 1.9% of bookings needed a confirmation round with 35,000 clients, 0.1% at 100 nodes | No sample from listings: 0.1%. With the row above, commit p99 fell from 1,304 to 685 ms and booking p99 from 3,135 to 2,895 ms |
| After fast growth, a node listed a shard that had since split, and clients skipped its descendants | 21 redirects per booking, and that p99 of 2,895 ms | A route too shallow for the node's neighborhood is checked again before it is listed |

Route lookups rose again, to 4.5 per booking at 5,000 nodes and 7.3 with 35,000 clients, on a build
in which a call refreshes its route at the first retransmission. That is the likely cause. Waiting
at least 1.5 s for the backups only lowered them from 4.3 to 3.7 at 1,000 nodes, and was dropped.

**Not fixed: shards never merge.** A prefix splits when it has 8 peers at any moment, so churn keeps
splitting. A model of the rule, with 10% churn an hour and scaled to 40,000 nodes, gives 8,400
shards at first, 13,500 after a day, 19,700 after a week and 38,700 after a year. That is 7 roles a
node and a map of 11 MB. The route caches now hold 65,536 routes; the remedy is a merge handoff.

**Not fixed: the first download of a large map.** Nodes fill their maps by one lookup for each
route. All clients were ready after 31 s at 1,000 nodes and 65 s at 5,000. At 40,000 the first
client failed, after five tries of 20 s that each started over. The benchmark now allows 120 s a
try, which was not run at that size. Nodes could copy ranges of routes from each other instead.

## A year of churn, and default clients

The two defects above date from 0.1.0. A shard now splits by the [node count](owners.md#balance), so a
year can add shards only by the highest count that any proposer ever has. A year of 40,000 nodes would
take years to simulate, and the count's error grows with the rate of churn, so we raised that instead.
1,000 nodes with sessions of 12 minutes, about 35 times the churn of `standard`, had 421 shards before
and after 30 minutes and 1,889 departures. They also lost one quorum. A new network of 40,000 nodes
has 16,104 shards. Half as many again would take a count that is too high by half.

Default clients (`growth` with `prepared = false`) ask the owners that they have used for routes, and
each such request started a sweep of 512 lookups. At 10,000 nodes, DHT messages took 70% of the
simulator's time. A request now pays for one lookup above about 1,800 nodes, which left 26%.
With only the neighbors' density as the estimate, a run of 5,000 nodes stayed slow, so the census has
to agree; that was not measured.

One run of 10,000 nodes (4,026 shards) got that limit during its warm-up of 40 s. In the next 20 s all
4,101 bookings committed, with a p50 of **1.17 s** and a p99 of **2.13 s**, against 0.96 and 1.67 s for
`standard` on 400 real nodes. Nearly every booking first asks for routes, and even the nearest node is
a round trip of about 150 ms away, which exceeds the goal of 10%. The nodes made 15 route lookups and
205 DHT queries for each booking.

A first download of the map from cold nodes took 65 s at 5,000 nodes, 94 s at 10,000 and 113 s at
40,000. An export there needs a timeout above that.

## Routes from other nodes' caches

Four changes apply to large networks. They were measured only together, except where noted.

- A client lists each of up to 64 prefixes at an owner inside it, which sweeps only that range.
- A node downloads the map after 512 misses in 5 minutes. In practice those are the invite's nodes.
- A delegate asks those nodes for a missing route, as a client does, beside its own lookup.
- A call looks up a route in place of using that of an ancestor 7 or more levels up.

Forming 5,000 nodes now takes 8 minutes on a busy machine, and 40,000 had not joined after 10. The first
table is therefore from a one-off model: the production DHT and client on 40,000 nodes, with constructed
routing tables and 16,384 shards, the links of `standard`, 0.2% dead nodes, no upkeep and no bandwidth limit. One run, without the last change.

| 40,000 nodes, routes only | Before | After |
|---|---|---|
| Three successive downloads of the map, s | 113 for the first, in the earlier full simulation | 13.6; 16.7; 4.7 |
| A delegate's wait for 2 to 8 routes, p50 / p99, ms | 1,104 / 1,547 | 217 / 493 |
| A client's wait, in the first 10 s; later | Not measured | 356 / 1,586; 213 / 480 |

| Full simulator, default clients, one run of 10 s or less each | Booking p50 / p99, s | Redirects a booking | DHT queries a booking |
|---|---|---|---|
| 100 nodes, with the map | 0.89 / 1.31 | 0.6 | 1 |
| 2,200 nodes, before | 1.60 / 3.65 | 62 | 928 |
| 2,200 nodes, after | 1.42 / 3.00 | 24 | 481 |
| 5,000 nodes, without the last change | 1.58 / 4.27 | 156 | 69 |
| The same, members, next on that network | 1.47 / 3.63 | 52 | 12 |

The runs of 2,200 nodes had 500 clients and 100 bookings/s. **The target of 25% is missed.** Cached ancestors are the
suspected cause of the redirects; that was not traced. The invite's nodes together send about 6 kB for each
request of routes, which would be 18 MB/s at 3,000 bookings/s, and twice that with delegates.

## A client's map

A route is 285 bytes. Nothing refreshes a client's map in the background, so it costs no idle
traffic. By calculation, a shard changes 1.4 owners an hour (one leaves or one joins), and the next
use of its route costs about 2 kB, because each owner attaches the new one. It costs a round trip
only once fewer than 4 of the cached owners remain: 2% of routes after an hour, and most after a
day. Downloading the whole map hourly would cost 17 B/s at 1,000 nodes and 660 B/s at 40,000. The
benchmark's clients download the map; an application's client fetches each route on first use,
which adds at least one round trip to most bookings in a large network.

## Spread

The busiest node's share comes from the sparsest prefix. A model of the split rule, on 40 random
networks of 1,000 nodes, shows that the simulated network (3.35) is one of the unlucky ones:

| Split when the prefix has more than | Shards | Largest share, median | Networks over 3 |
|---|---|---|---|
| 7 peers (**kept**) | 206 | 2.23 | 6 of 40 |
| 5 peers | 289 | 2.23 | 2 of 40 |
| 3 peers | 481 | 2.23 | 0 of 40 |

Meeting the bound always would more than double every map, for one node in 5,000.

## Lost quorums

A shard of `n` owners loses its quorum when `m = (n + 1) / 2` are dead at once. With `S` shards,
failures at rate `λ` for each node and a mean time `T` from a death to its repair, losses occur at

    S × n × C(n − 1, m − 1) × λ × (λT)^(m − 1)

which is `140 S λ (λT)³` for 7 owners and `30 S λ (λT)²` for 5. For `S` = 8,300 and `λ` = 0.1 an
hour, the losses per year are:

| T | 5 s | 10 s | 15 s (measured) | 30 s | 60 s |
|---|---|---|---|---|---|
| 7 owners | 0.003 | 0.02 | 0.07 | 0.6 | 4.7 |
| 5 owners | 4.2 | 17 | 38 | 150 | 610 |

This assumes independent failures, none announced and none returning, and independent repairs. A
shared power or network failure is far more likely than any figure here. `S` grows with age, up to
4.7 times in a year, although siblings with the same owners fail together.

`RepairMeasurement`, in the tests of `org.quorate.testkit.bench`, samples the number of dead owners
of each shard under accelerated churn, with the delay and loss of `standard` and no load:

| Arguments | Shard size | Owner deaths | T | Time with 2 / 3 dead, against the formula |
|---|---|---|---|---|
| `100 0.1 3600 2400` | 25,000 records | 120 | 14.8 s | 5 times / never seen |
| `100 0.1 1800 900` | 25,000 records | 81 | 16.0 s | 4 times / 20 times (10 s in all) |
| `300 0.001 600 1200` | nearly empty | 1,018 | about 12 s | 1.5 times / 2.5 times |

So repairs are not independent: a second death prolongs the first repair. **Use T = 30 s for
planning.** The last run, at 60 times the standard churn, lost a quorum, which its row leaves out.
Shards that hold days of receipts take longer to copy than these.

## The simulator's speed

| Change | Effect |
|---|---|
| Write the initial records into the stores | 500,000 records in 9 s; by transactions with 7 backups, not done after 65 s |
| Join in waves | 40,000 simultaneous joins had filled 9.5 GB after 3 minutes and were stopped; in waves they take 8 to 10 minutes and about 3 GB |
| Timing wheel, array search of the routing table, hosts and NAT entries found without hashing an address | Not measured separately; the last was 7% of the samples under load |
| Decode a route's owners on first use | 35,000 clients with 1,035 routes each fit in 5 GB |

A booking with 7 backups still costs about 6 ms at 100 nodes and 14 ms at 5,000, upkeep included, on
a machine with twice as many runnable threads as cores. The profile is flat, and mostly cache misses
in the production state machines. A random-fault seed costs 0.23 s once the JIT has compiled it.
