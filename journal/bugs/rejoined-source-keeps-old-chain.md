# A source brought commits of the lost chain into the revived shard

**Found by** an independent, model-run test of the fixes to revival. The variant with a repair was found in the simulator.

**How it showed.** The lost majority returned after the activation, before a source had its confirmation, and committed version 3 of
a record. The source stored it. The revived shard committed version 2, and the source later joined it with version 3.

**Cause.** The confirmation marked the source's rows as merged, although they had changed since the merge. A fenced role took
repairs, and its node accepted copies from the lost chain.

**Fix.** A role with a fence takes no repair. A copy from the lost chain durably invalidates the fence. The confirmation skips such a
fence, so the node sets its rows aside before it joins the revived shard.

**Cost.** Such a source copies the whole shard again. Not measured.

The outcome of an earlier lock was [another way](fenced-source-applies-outcome.md) for such a commit to reach the source.

**Test.** `OvertakenRevivalScenarioTest.sourceAddsNoCommitOfLostChainToRevivedShard`.
