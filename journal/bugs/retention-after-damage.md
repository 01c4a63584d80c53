# A retention sweep counted an owner that had lost the applied row

**Found by** a review of [retention without key lists](../repair-cost.md). It has been shown only in the
simulator.

**How it showed.** One owner of 7 applied a commit, reported that to a sweep, lost the row to damage, and
resumed with only the lock. Three others then applied the commit, completed the sweep's quorum and stopped.
The decision record was deleted, and a read gave the version before the commit. The locks had to stay
unresolved for a whole retention period.

**Cause.** The sweep combined a report from before the resumption with reports from after it.

**No longer shows** since a resumption starts a new term, and a quorum replies in one term. The damaged owner
needs a merge from a majority without itself, so one of the three others has the new term. That change was
made for rollbacks. No model covers damage and retention together.

**Test.** `DamagedRetentionScenarioTest.keepsCommitThatOwnerLosesAfterReportingItAsApplied`. Before terms it
lost the commit with 5 of 8 seeds, the default one included, and with none if the row was left intact. It does
not guard the terms alone: a resumption now also waits 3.5 s, and in the traced run the first sweeps had ended
by then.
