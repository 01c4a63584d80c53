# An administrator reported a member's live ID as expired

Found by an independent, model-run test of credentials.

**Symptom.** In a network that had imported an export, resolving a member's new ID with the full invite
gave `expired` and aborted nothing. The ID then committed.

**Cause.** A member's tag covers its subject, so the administrator took every such ID for one of another
network, and answered without the owners.

**Fix.** A member's ID always goes to its owners, which abort it or apply the
[import watermark](own-id-reapplied-after-import.md). That saves the read of the mark.

**Test.** `TransactionIdScenarioTest#administratorAbortsOnlyMemberIdsThatAreYoungerThanImport`.
