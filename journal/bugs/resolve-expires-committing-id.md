# A resolution expired an ID whose commit was not yet applied

Found by an independent, model-run test of the fixes to IDs and import.

**Symptom.** An ID that was resolved during an import's handoff was expired, and its writes were applied.

**Cause.** Neither the `EXPIRED` vote nor the client's check of an ID without the network's tag waited
for a lock on the receipt whose commit was chosen.

**Fix.** Both read the receipt in a snapshot, which waits for that lock.

**Cost.** One snapshot for each expired result. The time was not measured.

A member could at first not read a snapshot of another principal's receipt, so its resolution did not wait (`member-resolve-does-not-wait`).
Since 0.3.0 it may if the ID is expired. The test covers both kinds of resolver, and a mutation removes that permission.

**Test.** `TransactionIdScenarioTest#resolutionAfterImportWaitsForCommitThatIsNotApplied`.
