# A replaced credential was reported as unavailable

Found by an independent, model-run test of credentials.

**Symptom.** A member's client was idle while a replacement was finished and the nodes were restarted
with the final invite. Each later call was `unavailable`, so the app never asked for a new invite.

**Cause.** Those nodes cannot verify the old credential, and answer `UNKNOWN_ISSUER`. A client that has
been served doubts that, because a node with an old invite says the same of a new credential.

**Fix.** Each rejection has the number of the oldest secret that is not replaced. A client whose own
number is lower ends with `REPLACED`.

**Test.** `CredentialEndToEndTest.servedMemberLearnsOfReplacementFromNodesWithFinalInvite`.
