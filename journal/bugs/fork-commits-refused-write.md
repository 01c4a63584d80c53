# A fork announces a commit whose write the chosen chain has refused

Partly fixed. Found by random seed 236533, which fails with `history_partial_commit` at 790d3665.

**Symptom.** A transaction reaches a [fork](fork-deletes-commits.md) of its decision shard and the real owners of other shards.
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

**Cause.** At that commit, three participants disregarded what they knew.

- The learner needs no votes for a write that the proposal carries, so a `LATE` vote for it changes nothing. `WriteDelivery` counts
  such a vote as a delivery, so a recovery would announce the `COMMIT` too.
- `ClientSession` tests only the origin of the outcome, shard 4, against its routes. The attempt also relies on shard 5, which the client knows to be replaced.
- `NodeStateMachine.isOutcomeOfFork` also tests only that origin, and only against the node's own roles. The owners of shards 8 and 9 kept their locks.
  `node-3` and `node-6`, which had answered `LATE` in this attempt, own neither. One owner that applies a write is enough, because repair copies it.

**Fix.**

- A vote that refuses a carried write says so (`refuses_write`), because `LATE` has other causes too.
- A learner or a `WriteDelivery` that has such a vote withholds the `COMMIT`, and asks the voter for the route of its own shard (`RefusedWriteCheck`).
  If that route replaces its configuration, it announces nothing, and its fork stops. The real decision shard then abandons the attempt.
  With no answer in 5 s it also announces nothing, and a later recovery starts anew.
- If the route confirms the decision shard, the `COMMIT` is chosen and the other writes are applied. The announcement then carries `has_refused_write`.
- The coordinator neither reports nor announces a `COMMIT` with that mark, or one with any origin that its cached routes contradict.
  Its call ends as `Unknown`, at its timeout. An origin with a resumed owner is exempt, because every handoff contradicts it.

**Cost.** One route lookup for each attempt with a refused write. A commit that is in flight during the revival of one of its shards can be `Unknown` although it
is applied whole. Other commits send the same messages as before. Latency was not measured.

**What is left.**

- A real decision shard cannot withdraw a chosen `COMMIT`, because someone may have counted the fork's acknowledgements and applied it. The transaction is then
  applied in part. Its receipt is part of the chosen value, so `resolveOutcome` and a retry report it as committed. From the code, so does a member's call,
  which retries at another delegate, and a coordinator that misses the marked announcement and reads the receipt.
- A participant that has no evidence still announces or reports the `COMMIT`, as in `fork-deletes-commits`. That includes another owner of the fork.

**Not tried.** A proposal could carry no write of another shard. Each write would then be a condition of the `COMMIT`, as that of a resumed
quorum [already is](fork-locks-commit-on-chosen-chain.md), so no write could be refused after the choice. That adds a one-way delay to round 2 of such transactions,
and the fork's acknowledgements would still meet the condition.

**The seed.** With this fix applied to 790d3665, seed 236533 passes.

**Tests.** `ForkedOutcomeScenarioTest` and `mutations/writes.toml`. `idWithRefusedWriteDoesNotResolveAsCommitted` is expected to fail.

**Open conditions.** A transaction locks a record on such a fork, and the real owners then refuse its write. Its other writes still apply, and its ID resolves as committed.
