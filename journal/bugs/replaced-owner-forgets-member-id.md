# A replaced owner forgets a member's ID that only it has seen

Open. Found by a random run with siblings, whose fault schedule was changed to give more forks. The run had no fork.

**Symptom.** A delegate's lock request and the member's notices reached one owner of the member's receipt. The call was refused as unavailable.
That owner had a full disk, and its sibling replaced it for some seconds. 30 s after the shard had a quorum again, the ID had no outcome.
It resolves as aborted, and nothing is written.

**Cause.** The owner stores a placeholder register, from which a handoff restores the timer of the abort. A handoff merges only a majority, which can omit that owner.
`ReceiptTimers` then cancels the timer, because the node has no replica.

**Fix to try.** A node that has lost its replica reads the receipt when the timer expires, and aborts the ID if there is none. That costs one read for each ID that is open at a handoff.

**Test.** `ReplacedDecisionOwnerScenarioTest` is expected to fail. It needs no siblings.
