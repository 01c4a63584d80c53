# An ID of a discarded branch resolved as committed

**Found by** an independent, model-run test on real nodes.

**How it showed.** Two branches conflicted, and one node was an owner in the routes of both. A gateway committed on the fork while its datagrams reached that node.
After `recover --keep` of the other branch, 63 IDs resolved as `committed` with none of their writes, and a retry wrote nothing.

**Cause.** Since f901941f a coordinator announces each commit to all decision owners. Only nodes named their branch in an outcome, so the owner stored the fork's `COMMIT`.
The revival made a receipt of it, and took a later write of its key as proof that the commit was included.

**Fix.** The coordinator names the configuration that has decided, as nodes do, and an owner on another branch ignores the outcome. A release names none, because it holds on every branch.
The other messages that a client sends without a route's branch are progress, barriers, read intents and hints, none of which stores an outcome or a record.

**The first fix was incomplete.** Another independent test showed it again with an owner that had restarted and was waiting for its quorum, because only acting replicas compared the origin.
Every replica whose rows take the outcome now does. One that may be behind accepts a later epoch of its own branch, and any origin that one of its successors accepts.

**Cost.** About 15 bytes in each announcement.

**Test.** `RivalResumptionScenarioTest#idOfDiscardedBranchIsNotCommittedAfterItsAnnouncementToKeptBranch`, with and without the restart, and its two mutations. No test has a sealed replica.
