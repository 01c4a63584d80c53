# A misplaced invite was echoed

Found by an independent, model-run test of the operator's tools.

**Symptom.** `quorate status "$(cat invite)"` printed the whole invite to standard error.

**Cause.** Usage and input errors quote the argument.

**Fix.** Both kinds of message pass through one function that redacts invites.

**Test.** `CredentialEndToEndTest.misplacedInviteIsNotEchoed`.
