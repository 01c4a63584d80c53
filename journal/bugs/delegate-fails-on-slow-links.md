# A member's put stays unknown at round trips of 1.7 s

**Open.** Found by an independent, model-run test.

**How it showed.** On an idle network with such round trips, a member with `own` puts one record. The call is unknown after 20 s, and its retry is aborted or commits after 68 s. The full invite commits in 4 s, and so does the member at 0.9 s.

**Cause.** By reading, and not confirmed: the delegate's estimate of the round trip stays low, because `QuorumCall` drops samples above 1 s after two retransmissions, and [its own replies count](own-replies-shorten-round-trip-estimate.md). Its recovery delay is then too short for two rounds.

**Fix to try.** Keep those samples, and omit a node's own replies.

**Test.** `SlowLinkMemberScenarioTest#delegateCommits` is expected to fail.
