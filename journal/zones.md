# Zones and volunteers

## Problem

Placement knew only machines and households. In a model-run trial, laptops became 5 of a shard's 7 owners, and closing them stopped every booking. In a simulated study,
the loss of a zone with 27% of 200 nodes took the quorum of 7 of 85 shards, and 64% of the bookings committed.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How are the limits met? | Greedily by distance; if that fails, with the current owners first, and then with the volunteers last | Distance alone misses solutions, because close volunteers take the slots of the zone that has the servers. Backtracking is exponential exactly when no solution exists. `OwnerSelectionTest` compares with every subset on 5,000 networks |
| Is the limit on volunteers hard? | Yes: a shard stays small, or keeps a failed server | If volunteers replace a rebooting server and then go to sleep, its return restores nothing |
| Does a shard stay small for a zone's sake? | No. `status` names the zone | The number of owners would depend on the order in which the nodes start |
| Zones or newcomers first? | Newcomers, unless they are servers in named zones | Zones first would force new laptops, each with its own address range, into a majority |
| A limit of 4 to 6, if 3 is impossible | Yes, but no node exceeds its share for that unless its zone has a name | Two nodes outside a large network's /16 would own every shard near them, and the majority would stay |
| Where do owners learn each other's zones? | From heartbeats, and else from the configuration | Heartbeats alone were the first version. After a power cut, a volunteer that stays down counted as a server, and a repair gave the volunteers a majority |
| Which peers are candidates? | The closest, and from the whole routing table up to 7 servers of each named zone that they lack | The 48 closest of 100 volunteers and 5 servers have too few servers |
| What is sent? | A hash of 4 bytes and a flag, and nothing without a name | The name in every DHT message |

## Measurements

The profile `zone-loss` for 170 s; the target is 99.9% of all bookings and a p99 of 3.0 s. "No names" is the same build with the zones hidden from the nodes. Each row is one run.

| 200 simulated nodes, 36 bookings/s, seed 1 | Committed | p50 / p99, s |
|---|---|---|
| No names, before the staged commit | 83.8% | 1.36 / infinite |
| Zones, before the staged commit; twice, with other random streams | 100%; 100% | 1.28 / 3.14; 1.29 / 3.25 |
| No names | 83.3% | 1.14 / infinite |
| **Zones** | **100%** | **1.09 / 2.76** |
| Zones, without the outage | 100% | 0.89 / 1.52 |

| Real nodes on 5 cores of a busy machine, 12 bookings/s | Committed | p50 / p99, s |
|---|---|---|
| 30 nodes, no names; by chance none of the 13 shards lost its quorum | 100% | 1.04 / 4.01 |
| 30 nodes, zones; twice | 100%; 100% | 1.10 / 3.45; 1.03 / 3.87 |
| 40 nodes, zones | 100% | 1.15 / 8.27 |

The real nodes miss the p99. They used 55 to 65% of the cores on average, and the returning JVMs start on the same cores; that this is the cause was not measured.
In the simulator, three quarters of the slowest 1% waited for an orphan or a chain of rivals. With 4 of 7 owners left, each quorum needs its slowest owner.

The first run reported one late settlement, of a call that vanished just before the outage and whose only locks were in the lost zone. The new outage had not named its victims to the observer,
as the others do. With that fixed, the same seed still has a settlement after 103 s, and no violation.

## Limits

- The default zone makes unmarked laptops at different addresses a majority beside the servers of one /16, where before only their distance did.
- A node trusts what a peer says about its zone, as it trusts its votes.
- In a network of far more volunteers than a routing table holds, a shard may know too few servers. Tables prefer servers, but no lookup searches for them.
- A repair after the loss of one of three zones gives another one 4 of 7, until the lost zone returns.
