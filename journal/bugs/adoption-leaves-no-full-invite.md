# An adoption left no full invite

Found by an independent, model-run test of the operator's tools.

**Symptom.** All nodes ran with node credentials. After `recover --data-directory` nobody could issue or
revoke a credential, and the command said to give clients a node's private invite.

**Cause.** Adoption changes the generation of the stored invites only, and no command changed that of
another invite.

**Fix.** `quorate invite --generation N` does, and `recover` prints that command if the stored invite is
a node's.

**Test.** `CredentialEndToEndTest.fullInviteFollowsAdoptionOfNodesWithNodeInvites`.
