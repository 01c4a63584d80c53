# A revocation with the old full invite misses a secret that no node knows

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** A replacement invite has issued a credential, and no node runs with that invite yet. `revoke` with the old invite succeeds. The credential works once the nodes have the new invite.

**Cause.** The old secret must not end a newer credential. [The check for a newer secret](revoke-misses-new-credentials.md) asks the nodes, and issuing contacts none.

**Fix to try.** Register a new secret with the nodes when the replacement starts.

**Test.** `CredentialEndToEndTest#successfulRevocationWithOldInviteEndsCredentialOfUnannouncedSecret` is expected to fail.
