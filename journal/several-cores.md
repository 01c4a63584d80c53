# Several cores

## Problem

A node has one event loop, and never used more than 1.2 cores. Starting several nodes on a machine was unsafe: the rule for one
address prefix allows it three of seven owners, and is dropped when too few other peers exist.

## Options

All but the chosen ones were rejected on paper.

| Question | Option | Verdict |
|---|---|---|
| Unit | Several event loops in one node | The store, the transport and the failure detector would all need locks or partitions |
| | A process for each node | Each compiles the same code, and something must supervise them |
| | **Several nodes in one JVM** | Chosen, with the parallel collector, because a serial pause stops every node |
| Machine | Its address | Merges a household, and every local test cluster |
| | Keys that share a private key, as a member's clients do | A sender would have to know the instance ID of each node |
| | **The first node's position, which only siblings state** | Chosen. Existing directories and messages do not change |
| Positions | Random | Some nodes would be the closest to several times the keys of others |
| | **Drawn until the first 4 bits fit the index** | Chosen. It takes 16 key generations on average |

A configuration records its siblings, because a failed owner sends nothing that could name its machine. The split rule for the node count
gives 3 machines of 4 nodes only 2 shards, so a shard now also splits while it contains two nodes of one machine.

## Checks

`SiblingScenarioTest` polls for two owners on one machine while machines join, fail and restart. Each node owns exactly 1/N of the keys on
1 machine of 4 nodes, 3 of 2, 3 of 8 and 7 of 4. The guess that there would be exactly N shards was wrong: 7 machines of 4 have 12.
`SiblingProcessTest` takes one directory through growth, a kill, an adoption and `leave`. The choice of owners is in no TLA+ model, and the random runs have no siblings.

**The gain is not measured.** `benchmarks/cores 3 8 1` against `benchmarks/cores 3 8 8` would show it on 32 idle cores. It will be below 8,
because a booking across shards costs more than one within a shard. Two nodes shared the keys 30 s after their start, on busy cores.

## What is left

- A planner sees its 48 closest known nodes. Among machines of 16 nodes it can miss a machine of one.
- `leave` retires the siblings in turn, so their records may first move to the remaining ones.
