# A member was told that an ID was expired, and it committed

Suspected by an independent, model-run test of the fixes to IDs and import, and confirmed in the simulator.

**Symptom.** After an import, a member resolved an ID of a full invite, as from an old outbox, and got expired. In one
case its commit was chosen and not yet applied. In the other it was younger than the import, and committed later.

**Cause.** The member expired every ID that was not its own and had no applied receipt. It could not wait for a lock on
the receipt, because owners refused it a snapshot of that.

**Fix.** The member applies the owners' rule (`ForeignIds.isExpiredByImport`). Owners allow it a snapshot of the receipt of
such an ID, which can get no new lock.

**Cost.** One more read for an expired ID. Not measured.

**Tests.** `TransactionIdScenarioTest#resolutionAfterImportWaitsForCommitThatIsNotApplied` and
`ImportExpiryScenarioTest#memberDoesNotExpireAdministratorIdThatIsYoungerThanImport`.
