# A fork announces a commit whose write the chosen chain has refused

**Fixed** by [conditional writes](../conditional-writes.md). Found by random seed 236533, which fails with `history_partial_commit` at 790d3665.

**How it showed.** A transaction locked records on a [fork](fork-deletes-commits.md), and sent their writes to the real owners, which refused them. Its other writes still applied,
and its ID resolved as committed. In that seed, a quorum answered `LATE` to two of 16 writes at 42.297 s, and the learner announced `COMMIT` 24 ms later.

**Cause.** Decision owners accepted a `COMMIT` before its small writes had their quorums, so a refusal came after the choice.

**Failed attempt.** The learner withheld such a `COMMIT` until the refusing owner had confirmed its route, and the coordinator then reported an unknown result.
That stopped a forked decision shard. A real one could not withdraw a chosen `COMMIT`, so the transaction still applied in part.

**Fix.** Each write is a condition of the proposal. A refused write leaves its condition unmet, and the attempt is abandoned.
For a proposal of an earlier release, a refusal counted as a delivery. [A stored proposal now needs evidence](../lost-breaks.md#the-lists-are-gone), and is otherwise abandoned and expired.
The earlier check (`RefusedWriteCheck`) remains for those that have evidence.

A write that the fork itself acknowledges meets its condition. That case is `fork-deletes-commits`.

**Cost.** One more one-way delay in each commit; see the decision.

**Tests.** `ForkedOutcomeScenarioTest#idWithRefusedWriteDoesNotResolveAsCommitted`, `mutations/conditional-writes.toml` and `mutations/writes.toml`.
`storedProposalWithRefusedWriteDoesNotApplyInPart`, in the same class, has the stored proposal.
