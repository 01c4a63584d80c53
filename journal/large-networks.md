# The status and stale routes in large networks

Simulated, with 50 to 300 ms each way, 2% loss and seed 1. Each figure is one run.

## Status

The status asked every node, 64 at a time, and counted those that it had not reached as unreachable. An owner already knows whether its co-owners are active and healthy,
so one answer can stand for all of a node's shards.

| 5,000 healthy nodes, 2,013 shards | Time | Nodes that answered | Result |
|---|---|---|---|
| Every node, as `recover` still asks | 20 s, the timeout | 2,363 | Wrong: 1,078 shards without a quorum |
| One owner of each shard, and all where it reports a problem | 15.4 s; 10.8 s | 924 | 1 shard unknown, because the map's download stalled at one route |
| **Also starting after a fifth of the timeout, and asking the owners beside a gap** | 14.0 s the first time; 8.1 s | 1,148; 966 | Right |
| The same with 4 owners killed | 12.5 s | 928 | Right: 2 shards without a quorum |

Wrong guess: that the map would arrive whole. The target of 10 s is missed on the first call and after failures. Each round waits for its slowest request, up to 3 s,
and a problem takes up to four rounds: the sample, all owners, a recheck, and the search for later routes.

`recover`, `import` and `credential finish-replacement` look for single nodes, so they ask all, and need a longer `--timeout` in such a network.

## Stored routes

A client trusted a stored route until its owners had been silent for seconds. Its first use now also requests the current route, with the network time if the keys are known by then.

| First transaction of 5 keys, 200 nodes, 40 clients: median / slowest | Before | After |
|---|---|---|
| 91% of the stored owners are gone, as after a day at 10% churn an hour | 4.84 / 6.59 s | 1.13 / 1.31 s |
| The stored routes are current | 1.08 / 1.28 s | 1.13 / 1.39 s |

## Idle gateways

A gateway renewed its routes only as a side effect of its status poll, which a member may not make. An independent, model-run test replaced all three nodes beside an idle one,
and 0 of 4 writes committed. The same poll now looks up a route for a member, and 4 of 4 commit. An idle `QuorateClient` still sends nothing, because it may run on a phone's battery.
