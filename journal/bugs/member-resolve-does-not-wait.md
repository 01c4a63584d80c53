# A member's resolution did not wait for a commit during an import

**Fixed**, in 1dbb5537. Found by a model-run reading of the journal.

**Suspicion.** A member could not read a snapshot of another principal's receipt. Its resolution therefore [did not wait for the receipt's lock](resolve-expires-committing-id.md), and called an ID expired whose writes then applied.

**Fix.** A member may read that snapshot if the ID is expired. The bug did not reproduce at e081b48a.

**Test.** `TransactionIdScenarioTest#resolutionAfterImportWaitsForCommitThatIsNotApplied` covers both kinds of resolver, and a mutation removes the permission.
