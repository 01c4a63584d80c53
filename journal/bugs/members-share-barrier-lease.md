# Members that read one busy key timed out

Found by `MemberContentionScenarioTest.consecutiveDebitsCommitAmongCredits` with other seeds. Nothing is lost or answered wrongly.

**Symptom.** Two members read and debit a key that they may not lock, beside 4 credits a second, at delays of 100 to 300 ms. One call times out.
That happened with 3 of 12 seeds before [expired leases were renewed](member-read-and-write-starves.md), and with 1 of 12 since.

**Cause.** The members share one lease in each period of 8.2 s. They read the same version, so one commits, and the rest of the lease is usually too short for a rerun.
In the remaining seed their first reads had also missed a period, because a call with no stale read asks for a lease only after three retries.

**Fix.** [Early delegation](../early-delegation.md) replaced the barrier. The delegates' read locks order the members.

**Test.** `debitsOfSixMembersCommitAmongCredits`, which was an expected failure.
