# Two leaves beside a failed owner stop a shard's handoffs

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One of 3 nodes was down, and the other two were asked to leave. The third returned and
three new nodes joined, but 90 s later the shard was in the same epoch.

**Cause.** `OwnerSelection` shrinks to the failed owner, which ranks before leaving ones. The plan skips that
owner, so its `StagingRound` has no copy, sends nothing and never ends.

**Fix.** A shard does not shrink to a configuration of which a majority has failed. The leaving owners stay
until the failed one returns or other peers can replace them.

**Test.** `LeaveScenarioTest.replacesTwoOwnersThatStartedToLeaveWhileThirdWasDown`.
