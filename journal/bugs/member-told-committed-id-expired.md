# member-told-committed-id-expired

**Found by** an independent, model-run test of the fixes to transaction IDs.

**How it showed.** After an import, a member that committed under a younger ID of a full invite got expired, although
that ID could still commit, or had.

**Cause.** A commit answered expired for every ID that the member had not created, without reading its receipt. Only
the resolution had been [fixed](member-expires-live-id.md).

**Fix.** Both apply one check. An ID that the import has not expired is forbidden, as in a network with no import.

**Cost.** None.

**Test.** `ImportExpiryScenarioTest.memberDoesNotExpireAdministratorIdThatIsYoungerThanImport`.
