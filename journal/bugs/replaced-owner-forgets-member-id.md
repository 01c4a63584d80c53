# A replaced owner forgot a member's ID that only it had seen

Fixed. Found by a random run with siblings, whose fault schedule was changed to give more forks. The run had no fork.

**Symptom.** A delegate's lock request and the member's notices reached one owner of the member's receipt. The call was refused as unavailable.
That owner had a full disk, and its sibling replaced it for some seconds. 30 s after the shard had a quorum again, the ID had no outcome.
It resolves as aborted, and nothing is written.

**Cause.** The owner stores a placeholder register, from which a handoff restores the timer of the abort. A handoff merges only a majority, which can omit that owner.
`ReceiptTimers` then cancelled the timer, because the node had no replica.

**Fix.** If the timer expires on a node that has lost its replica, the node aborts the ID 5.6 s later, after the successors' turns. It uses `UnfinishedAborts`, like a client, so owners that have heard from the call refuse it.

**Cost.** One lock round from each former owner, for each ID that is open at a handoff.

**Limit.** The node keeps 4,096 such IDs, in memory. An ID that no running node knows gets its outcome when it is [resolved](unknown-id-never-settles-unasked.md).

**Test.** `ReplacedDecisionOwnerScenarioTest`. It needs no siblings.
