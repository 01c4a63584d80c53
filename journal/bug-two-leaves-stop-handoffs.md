# Two leaves beside a failed owner stop a shard's handoffs

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One of 3 nodes was down, and the other two were asked to leave. The third returned and
three new nodes joined, but 90 s later the shard was in the same epoch.

**Cause.** `OwnerSelection` shrinks to the failed owner, which ranks before leaving ones. The plan skips that
owner, so its `StagingRound` has no copy, sends nothing and never ends.

**Not fixed.** No fix was attempted.

**Test.** `LeaveScenarioTest.replacesTwoOwnersThatStartedToLeaveWhileThirdWasDown` is expected to fail. If the
third owner keeps running, both nodes leave.
