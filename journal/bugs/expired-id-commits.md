# An ID committed after it was reported as expired

Found by an independent, model-run test of the fixes to IDs and import.

**Symptom.** A function ran under a UUID without the network's tag, dated after the watermark of the
first import. A resolution gave expired, and the function then committed.

**Cause.** Clients expired every such ID after an import, but the owners only those dated before the
watermark. Nothing stopped a call that had passed the client's check.

**Fix.** Owners with an import watermark treat every ID without the network's tag as too old to lock
(`ForeignIds`). An aborted receipt was rejected as the fix, because the export may hold the ID's effects.

**Cost.** After an import, the owners hash the ID for each vote. The time was not measured.

**Test.** `TransactionIdScenarioTest#runningIdWithoutNetworkTagDoesNotCommitAfterItIsExpired`.
