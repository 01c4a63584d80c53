# A member's put stays unknown at round trips of 1.7 s

**Fixed.** Found by an independent, model-run test.

**How it showed.** On an idle network with such round trips, a member with `own` puts one record. The call is unknown after 20 s, and its retry is aborted or commits after 68 s. The full invite commits in 4 s, and so does the member at 0.9 s.

**Cause.** `QuorumCall` dropped each sample above 1 s that followed two retransmissions, because it may measure an outage. With a low estimate on a slow link, that is every sample, so the estimate never rose.
[The delegate's own replies](own-replies-shorten-round-trip-estimate.md) kept it low too. Its recovery delay was then too short for two rounds.

**Fix.** Such a sample counts if its call started after an earlier late reply, and no reply since then was timely. The calls that span one outage all started before its end, so they still count for nothing.

**Cost.** Two outages in a row, with no timely reply between them, raise the estimate.

**Tests.** `SlowLinkMemberScenarioTest#delegateCommits` and `RoundTripEstimatorTest`. Real nodes were not run.
