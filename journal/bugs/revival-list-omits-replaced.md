# The list of a revival omitted a half-applied transfer, and did not say so (fixed)

Found by an independent, model-run test.

**Symptom.** Only lost owners have the receipt and the credit of a transfer. A later commit changes the debited key. The list has no line for the transfer.

**Cause.** A commit is known by its receipt, its locks, or as the last writer of a key. This one has none of them.

**Fix.** No store has its ID or its keys: the survivors hold the same bytes if the debit was a transaction of its own with a lost receipt.
The list therefore states this omission. The affected key is always on it, under the later commit. The list also had no line for an ID whose
locks the revival itself had ended; it now has every ID of a closed shard that has a register and no receipt.

**Cost.** The list is longer by the calls that were attempted during the outage.

**Tests.** `RevivalSettlementScenarioTest#reportsOmissionOfCommitWhoseReceiptIsLostAndWhoseKeyHasChangedAgain`, and
`RevivedOutcomeScenarioTest#expiresAndListsCommitThatSurvivorsHaveOnlyAccepted`.
