# A revocation with the old full invite misses a secret that no node knows

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** A replacement invite has issued a credential, and no node runs with that invite yet. `revoke` with the old invite succeeds. The credential works once the nodes have the new invite.

**Cause.** The old secret must not end a newer credential. [The check for a newer secret](revoke-misses-new-credentials.md) asks the nodes, and issuing contacts none.

**Why it is open.** A replacement is made offline, so the revoker and the nodes see the same whether one exists or not, and the revocation must succeed if none does.
Nor can nodes apply it to the new secret later. They cannot tell it from a revocation by the thief, who would lock out the new nodes, and so stop the replacement.

**Fix to try.** Register a new secret with the nodes when the replacement starts. That is a new feature: `createReplacementInvite` has no client, and `start-replacement` would need a running network.

**Test.** `CredentialEndToEndTest#successfulRevocationWithOldInviteEndsCredentialOfUnannouncedSecret` is expected to fail.
