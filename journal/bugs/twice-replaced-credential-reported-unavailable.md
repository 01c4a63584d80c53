# An invite that is two replacements old gets "unavailable"

**Open.** Found by an independent, model-run test.

**How it showed.** After two replacements of the full invite, a member's call ends with `UnavailableException` at its timeout. After one, it gets `CredentialException` and the reason.

**Cause.** By reading: a client verifies nodes of at most the next secret, so the rejection of a later node does not count.

**Fix to try.** Have nodes present the whole chain of replacements.

**Test.** `CredentialEndToEndTest#memberLearnsOfTwoReplacements` is expected to fail.
