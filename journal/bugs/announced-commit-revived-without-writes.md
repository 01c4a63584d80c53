# After a revival, an ID resolved as committed with none of its writes

Found by an independent, model-run test.

**How it showed.** One of three owners loses 20% of its datagrams, and the other two are then lost. After the revival, 1 or 2 of 200 IDs resolve as committed although none of their writes applied. The revival lists them like intact commits.

**Cause.** The outcome and the writes reach an owner in separate messages, and a receipt named no key. The same happened with an intact receipt, and with one in a healthy shard.

| Option | Verdict |
|---|---|
| Expire a receipt that was restored without its proposal | Not built. A proposal carries no write any more, so an intact receipt proves nothing either |
| Expire each recent commit that no record names | Not built. It expires every commit that a later one has overwritten |
| Store all keys in the receipt | Not built. At 8 bytes a key, it doubles the outcomes of a booking |
| Store the position of one written key | Chosen |

**Fix.** Before a shard opens, `recover` sends its owner each listed receipt whose key is there. If the owner has neither a record that is as recent nor the attempt's change in a lock,
every node with that receipt replaces it by an expired one of version 2. The attempt stays its writer, so other shards still apply their writes. The list marks the ID as `incomplete`.
`model/LostWrite.tla` has the check.

Seed 115 of `RandomRevivalTest` found one more path. The opened shard learned a lost `COMMIT` late and kept it in a register, from which a second revival restored the receipt. By then the key
had later commits, so the check passed. Once a revival has its floor, such a register gets an expired receipt.

**Cost.** 8 bytes in each stored commit, and 9 in each `COMMIT` message. After `--create-empty`, each commit whose first key is in that shard is expired, even if the import restores its write.

**What remains.** A commit of an earlier release has no position. The check covers only what the command lists: nothing with a node's invite, no commit before `--since`, and none whose outcome the shard learns after `--open` or between the list and the floor.
By a model-run reading, the check also takes a later write of a branch that `--keep` keeps for the write of a discarded one, and an ID stays expired if the lost chain is kept after the check.
A commit that has lost only other writes stays committed, and is [listed](revival-half-applies.md).

**Tests.** `AnnouncedCommitScenarioTest`, whose `revivalReportsNoCommitOfEarlierReleaseWithoutItsWrites` is expected to fail. The other remainders have no test.
`RandomRevivalTest` asserts that each committed ID has its first write, and that no ID with that write is expired for it.
In 4 runs of three real nodes, a member put 300 keys while the survivor lost 30% of its datagrams. The revivals expired 5, 5, 11 and 19 IDs this way. Every committed ID had its write, and every key was readable.
