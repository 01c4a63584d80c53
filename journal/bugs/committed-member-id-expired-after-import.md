# A member's committed ID was reported as expired after an import

Found by an independent, model-run test of the fixes to IDs and import.

**Symptom.** After an import, the repeat of a delegated transaction was expired, although a resolution
gave committed.

**Cause.** The delegate commits under an ID of its own with the member's date. That ID was expired and
had no receipt, and the member reported the delegate's result without reading its own receipt.

**Fix.** The member treats that result like an `EXPIRED` vote; see
`committed-id-expired-across-shards.md`, also for the cost.

**Test.** `TransactionIdScenarioTest#delegatedIdKeepsItsOutcomeAfterImport`.
