# A prefix chooses no chain

## Problem

Of two chains that had resumed one epoch, the one with the shorter prefix was the fork. [That rule](conflicts.md) assumed that only the real network
splits. A fork splits too if nodes join it, if its data grow, or if [its machine has siblings](bugs/one-restored-machine-replaces-network.md).

## Decision

Independence alone decides, for every pair of overlapping shards. The split delay, which only protected the old rule, is gone.
`model/Conflict.tla` now keeps the real chain whatever the fork's depth, and fails with `LongerPrefixPrevails`.

## What deleting the comparison was not enough for

The first guess was that three lines had to go. Scenarios with unequal prefixes showed five more changes.

| Failure | Change |
|---|---|
| By reading: a rejection of one child also covered the other children up to its epoch, which may be independent | A rejection names its shard |
| With 16 siblings in the fork, the network never rejected it: each plan waited for a copy at a node of the fork, which refused | A rejection keeps the owners |
| By reading: only the shards that meet a fork reject it, and a cache that has the fork refuses the routes of all others | Nodes send the rejecting route of any shard |
| `--keep` revived one child, because the children had resumed since the split and had different names | It keeps every shard of that chain which has the same rival |
| A former owner kept reporting a replaced configuration, because it had a stale route of another shard | An obsolete configuration is not reported |

## Cost

- A fork with a majority of new machines now stops every shard that it overlaps and meets, until `recover --keep`. Before, a network that had split further kept serving.
- If both chains have split and one has restarted since, each of its branch names needs its own `--keep`. An independent test on real nodes showed that.
- A shard that rejects a fork needs one handoff.
- If a network's list of 32 participants has dropped the restored machines, both chains look independent and stop. This was not run.
- Owners in conflict repeat a report for each pair of overlapping shards. 21 simulated nodes sent 1,900 reports a second, and 32 sent 11,000, before obsolete
  configurations were left out. It was not measured afterwards.

Random seeds 920001 to 920300 pass with this change, and 920301 to 920600 with the [order of resumptions](bugs/larger-fork-replaces-chain.md) too.
No test needs the rejecting route that `ConflictReporter` sends to nodes; only the one for clients has a mutation.
