# A shard that has filled its owners never splits

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Seven nodes reached `--disk-limit 8M`, and 11 empty nodes with the same limit joined. Every write stayed refused, also after a restart of all nodes.

**Cause.** An owner above its limit asks to be replaced, and a shard split only while no owner did. No new node had room for the whole shard.
Each refused it, and then offered to own nothing for 10 minutes, which also kept it out of the node count that makes a split due.

**Fix.** Heartbeats say whether the sender exceeds its limit. If most owners do and another node is eligible, a shard that takes over a third of the store splits before
it asks any node for a copy (`SplitRule.isTooLargeToMove`). The same processes then committed 20 s after the new nodes had started.

| Choice | Reason |
|---|---|
| A share of the store, and not of the limit | A limit far below the data would split the shard down to 16 records, and shards never merge |
| An eighth of the data must be outside the dominant partition | Without that, a store with one partition split into 28 shards |
| No split without another eligible node | It would free nothing |

**A first fix that failed.** It required an eighth of the data in each half of the next split. Another independent, model-run test filled the nodes with four partitions whose positions began with the same bit, and nothing split.

**Cost.** A full network of one shard gets about four, even if the new node has room for all of it. A new node with under a quarter of the owners' limit still takes nothing.

**Tests.** The four tests `fullOwners...` of `DiskLimitScenarioTest`, each with a mutation.
