# A resumption skipped a slow owner that had the only copy of a commit

**Found by** an independent, model-run test, from a lead of a design review. **Fixed.**

**How it showed.** Of three owners, A and B committed a booking of 400 KB, and all lost power before A's next heartbeat. A returned from a volume snapshot,
and B behind a link of 8 KB/s. `status` reached all three, but a read returned the old version, and a rival committed on it.

**Cause.** `ReplicaResumer` counted an owner as silent 10.5 s after a majority was merged. The model Restart has no such step: it merges every owner that has answered.

**The same mistake elsewhere.** An owner also counted as silent after 5 s without a heartbeat reply, although it was still serving the merge. A lossy link causes that.

**Fix.** The timeout is gone, and a resumption waits for every running pull. A pull already fails when its source leaves a probe unanswered for 8 s.

**Cost.** [`slow-minority-delays-resumption`](slow-minority-delays-resumption.md) is open again for lossy links. An owner that fails during the merge
delays it by up to 10 s, the interval and the timeout of a probe, in place of 5 s. A lost owner still needs no operator.

**Tests.** `SlowOwnerResumptionScenarioTest.resumptionWaitsForSlowOwnerWithOnlyCopy`, with and without heartbeats, and `resumesWithoutOwnerThatFailsDuringMerge`.
