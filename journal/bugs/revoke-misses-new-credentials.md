# A revocation with the old full invite reported success

Found by an independent, model-run test of credentials.

**Symptom.** During a replacement, `credential revoke` with the old full invite printed `revoked ada`,
and her credential from the new invite kept committing.

**Cause.** The old secret must not end a newer credential, because a thief may have it. Nodes confirmed
the revocation and did not mention the newer secret.

**Fix.** The reply has the highest secret number among the node and its co-owners, and the call fails if
that is above the issuer's. The old credentials still end. Issuing contacts no node, so a new secret
that none of those nodes has yet goes unnoticed; they accept no member of it either.

**Test.** `CredentialEndToEndTest.revocationWithOldInviteFailsOnceOneNodeHasNewSecret`.
