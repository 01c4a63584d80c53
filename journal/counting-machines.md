# Counting machines

## Problem

`--nodes` made the choice of owners count machines, but every other rule still took two nodes for two independent ones.

## Review

`Machines` is the one definition. It moved to `protocol`, so that the DHT and the client can use it.

| Rule | Now |
|---|---|
| The median of the clocks, and agreement on it | One sample for each machine |
| The confirmation of a revocation | Machines |
| Reachability | A probe from another machine, once one has answered |
| The participants of a chain | Machines |
| The loss of most co-owners, which ends eligibility | Machines |
| The time offline, and the retries of the bootstrap | A sibling is no contact with the network |
| The uptime that a possible majority has | The longest of each machine |
| The end of a backoff for growth, the readiness of `cluster`, and the advice to start more nodes | Machines |
| Quorums, failures, resumptions and the loss check of a revival | Unchanged: they count one configuration's owners, which are on distinct machines |
| The size of the network, splits and a node's share | Unchanged: they divide load among cores |

## Checks

`RandomMachineScenarioTest` gives 3 or 4 machines up to 8 nodes each. It crashes, cuts off and restores one machine at a time, gives it a wrong clock,
retires a sibling or adds one behind a firewall. Seeds 1 to 45 pass, and the 24 seeds of CI fail without the fix of the clocks,
the leave, the probes, the prefixes or the participants. Its client writes between the faults and during some, never concurrently.
`simulate` and `fault-test` [have siblings too](random-run-coverage.md).

## What is left

- A planner sees its 16 to 48 closest nodes. Among machines of 16 nodes it can miss a machine of one.
- `leave` on the last machine of a network retires its siblings before it refuses the first node. No shard is lost.
