# After a revival, an ID resolved as committed with none of its writes

**Fixed.** Found by an independent, model-run test.

**How it showed.** One of three owners loses 20% of its datagrams, and the other two are then lost. After the revival, 1 or 2 of 200 IDs resolve as committed although none of their writes applied. The revival lists them like intact commits.

**Cause.** The outcome and the writes reach an owner in separate messages, and a receipt named no key. The same happened with an intact receipt, and with one in a healthy shard.

| Option | Verdict |
|---|---|
| Expire a receipt that was restored without its proposal | Not built. A proposal carries no write any more, so an intact receipt proves nothing either |
| Expire each recent commit that no record names | Not built. It expires every commit that a later one has overwritten |
| Store all keys in the receipt | Not built. At 8 bytes a key, it doubles the outcomes of a booking |
| Store the position of one written key | Chosen |

**Fix.** Before a shard opens, `recover` sends its owner each receipt whose key is there. If the owner has neither a record that is as recent nor the attempt's change in a lock,
a quorum of the receipt's owners replaces it by an expired one of version 2. The attempt stays its writer, so other shards still apply their writes. The list marks the ID as `incomplete`.
`model/LostWrite.tla` has the check.

Seed 115 of `RandomRevivalTest` found one more path. The opened shard learned a lost `COMMIT` late and kept it in a register, from which a second revival restored the receipt. By then the key
had later commits, so the check passed. Once a revival has its floor, such a register gets an expired receipt.

**Cost.** 8 bytes in each stored commit, and 9 in each `COMMIT` message. After `--create-empty`, each commit whose first key is in that shard is expired, even if the import restores its write.

## The cases that the first fix left

The check was a part of the list, which asks single nodes for recent commits. It is now a scan of its own, of all receipts at a quorum of every shard.

| Case | Fix | Test in `AnnouncedCommitScenarioTest` |
|---|---|---|
| A receipt of an earlier release has no position | Every revival expires it. A record that names the attempt proves nothing, because a commit also rewrites what it has read | `revivalReportsNoCommitOfEarlierReleaseWithoutItsWrites` |
| A node's invite may not list | The scan needs no key, so nodes may request it | `revivalWithInviteOfNode...` |
| The commit precedes the list | The scan has no start, and the list starts before the oldest lost write | `expiresAndListsCommitBeforePeriodOfList` |
| The receipt's owners do not answer | The shard stays closed | `shardStaysClosedUntilQuorumOfEachShard...` |
| One owner misses the check | A call confirms an earlier commit at a quorum | `ownerThatHasMissedCheckProvesNoCommit` |
| The coordinator asks after the check | Its call is expired, although its attempt has a `COMMIT` | `coordinatorReportsNoCommit...` |
| The closed shard learns the outcome after the check | A `COMMIT` without a lock on its receipt is expired | `expiresCommitThatClosedShardLearnsAfterCheck` |
| `--open` skipped the other shards | It no longer does. Such a shard can resume by itself and answer before it hears of the revival, so no later check would help | `RevivalSettlementScenarioTest#staysClosedBesideShardWithoutQuorum...` |
| After `--keep`, a later write of the kept branch passed for that of a discarded one | For a receipt in another shard, the record has to name the attempt | `laterWriteOfKeptBranch...`, which forges the branch |

**Their cost.** A revived shard stays closed until every other shard has a quorum or is revived too. For one retention period after an upgrade, a revival or a move with `--keep-invites` expires every earlier ID.
`--keep` expires overwritten commits. A retry or a resolution of a committed ID takes one more round trip, and is unknown without a quorum. `recover` reads all receipts twice, which was not timed.

An ID stays expired if the lost chain returns after the check and is kept. That answer is true, and no retry applies twice (`idThatCheckHasExpiredAppliesOnceInKeptLostChain`).
The expiry has to precede the opening, and the lost chain can return between them.
A commit that has lost only other writes stays committed, and is [listed](revival-half-applies.md).

`RandomRevivalTest` asserts that each committed ID has its first write, and that no ID with that write is expired for it.
In 4 runs of three real nodes, a member put 300 keys while the survivor lost 30% of its datagrams. The revivals expired 5, 5, 11 and 19 IDs this way. Every committed ID had its write, and every key was readable.
