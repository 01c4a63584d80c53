# A restore revived a replaced full invite and its revoked members

Found by an independent, model-run test of the operator's tools.

**Symptom.** An export from before a replacement was restored with the `final` invite. The leaked invite, and a member that the export lists as revoked, committed through nodes whose invites were issued during the replacement.

**Cause.** The restore omitted the old secret's revocations, because the end of the replacement covers them. But the export was older than that revocation, and nothing stored it.

**Fix.** An invite that no longer trusts its predecessor proves that the replacement has ended. A restore or an import of the network's own export with that invite signs the revocation again. It costs one signature.

**Limit.** The invite from `start-replacement` proves no end. It verifies and keeps the old secret's revocations, and `finish-replacement` is then one of the revocations to repeat.

**Test.** `RestoreTest#restoreWithFinalInviteEndsReplacedSecret`.
