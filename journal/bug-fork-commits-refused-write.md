# A fork announces a commit whose write the chosen chain has refused

Open. Found by random seed 236533, which fails with `history_partial_commit` at 790d3665.

**Symptom.** A transaction reaches a [fork](bug-fork-deletes-commits.md) of its decision shard and the real owners of other shards.
The client gets `Committed`, the real owners apply their part, and the part in the fork is lost. Unlike in the case that no fix can cover,
participants had evidence of the fork before the outcome was chosen.

**The run.** Shards 4 and 5 are forks in epoch 7. The chosen chain has split them into shards 8 to 11, in epoch 9. Shards 12 to 15 have no fork.
The transaction writes 16 keys, and its decision record is in shard 4.

| Time in s | Event |
|---|---|
| 42.294 | The client proposes `COMMIT` with all writes. It knows no later route of shard 4 or 5. |
| 42.295 | `node-8` redirects it to shards 10 and 11, and it sends them the writes of `probe/5` and `probe/14`. |
| 42.297 | A quorum of each has answered `LATE`, to the client and to the learner, `node-4`. |
| 42.313 | `node-8` rejects the proposal. The other six owners of the fork accept it by 42.328. |
| 42.321 | `node-4` announces `COMMIT`, and the client reports it. |
| 45.870 | The real decision shard, 8, announces `ABANDON` for the same attempt. |

**Cause.** Three participants disregard what they know.

- The learner needs no votes for a write that the proposal carries, so a `LATE` vote for it changes nothing. `WriteDelivery` counts
  such a vote as a delivery, so a recovery would announce the `COMMIT` too.
- `ClientSession` tests only the origin of the outcome, shard 4, against its routes. The attempt also relies on shard 5, which the client knows to be replaced.
- `NodeStateMachine.isOutcomeOfFork` also tests only that origin, and only against the node's own roles. The owners of shards 8 and 9 kept their locks.
  `node-3` and `node-6`, which had answered `LATE` in this attempt, own neither. One owner that applies a write is enough, because repair copies it.

**Design of a fix.** Not implemented.

1. A `LATE` vote for a carried write proves that the `COMMIT` cannot be applied whole. A coordinator that has one never reports `Committed` for that attempt.
   It cannot report a refusal either, because the `COMMIT` may be chosen, so the result is `Unknown`. This removes the wrong answer, but not the partial write.
2. A learner or `WriteDelivery` that has such a vote announces nothing until it has looked up the refused key's route at the voter, and its own shard's route at
   the owners that it learns there. A fork then stops, and the real decision shard abandons the attempt, which releases the other locks.
3. If that lookup confirms the decision shard, its `COMMIT` is chosen and cannot be withdrawn. The other writes must then be applied, as today.

A simpler and stricter alternative is to carry no write of another shard in a proposal. Each write is then a condition of the `COMMIT`, as that of a resumed
quorum [already is](bug-fork-locks-commit-on-chosen-chain.md), and a `LATE` quorum prevents it. That adds a one-way delay to round 2 of such transactions.

Either one only narrows the window. If the fork's quorum answers before any evidence arrives, the result is that of `fork-deletes-commits`.
Fix [revival-refuses-postdated-write](bug-revival-refuses-postdated-write.md) first, because step 1 needs `LATE` to be exact.

**Test.** `ForkedOutcomeScenarioTest` is expected to fail. It covers the learner, with one forked shard. The client's answer has only the seed.
