# One slow owner delays the resumption of a healthy majority

**Found by** an independent, model-run test of restarts. **Open** for a stale owner with a lossy link or a slow disk.

**How it showed.** All nodes were killed and restarted. One had `--bandwidth-limit 128K` and writes of 250 KB in flight: nothing
committed for 122 s with 3 owners, and for 77 s with 7. Or one had a link with 40% loss and lacked 2,000 updates of 20,000 records: 145
and 197 s. With that node stopped, the shard served after 13 or 14 s.

**Cause.** A resuming owner merges from every co-owner that answers. The slow one sent each of them all its locked rows with
their values, which they had already. Only a majority resumes, so the following handoff needed the same rows from it again.

**Fix for large values.** In both merges a source first sends a large page as *outlines*, without values (`DeltaOutlines`). The
requester asks for the full page only if it lacks one of them. The first commit then came after 7 s with 3 owners (one run), and after
12 and 26 s with 7.

**Cost.** One more round trip for each large page that the requester needs, and a hash of each record in it.

**The lossy link.** The digests of a stale owner differ in nearly every leaf, so the others have to list their versions to
it, beside its own download. In the simulator that takes 94 to 151 s at 20 to 30% loss, and 9 s without loss. A smaller comparison would
need a durable log of each owner's changes, which was not attempted.

In one trace at 25% loss no pull failed or repeated. A and B each sent C 790 KB, which is 40 bytes for each record, and C sent each of them 700 KB and needed 300 KB.
At that loss the transport stays near its minimum window, and delivered 4 to 5 KB/s. Meeting the bound would take about 5 bytes for each record, less than its digest alone.

**A timeout, built and removed.** The slow owner counted as silent 10.5 s after a majority with no sign of loss was merged. That
[lost a commit](resumption-skips-slow-owner.md) of which it had the only copy. The shard now waits again, until the merge ends or an operator stops that node, which `status` names.
A later independent, model-run test showed the same wait, of over 60 s, beside an owner whose disk took 500 ms for each read.

**An owner that never serves a page** keeps the shard waiting for good, as a review suspected: a request times out after 120 s, and the pull then starts again. A hung disk would cause that.
The simulator confirms it for 300 s. The wait stays, because the others get the same messages from an owner whose disk never returns and from one that returns a second later with the only copy of a commit.

**Tests.** `SlowOwnerResumptionScenarioTest`, of which `resumesWithinBoundBesideStaleOwnerWithLossyLink` is expected to fail.
