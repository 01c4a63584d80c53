# An invite that is two replacements old gets "unavailable"

**Fixed.** Found by an independent, model-run test.

**How it showed.** After two replacements of the full invite, a member's call ends with `UnavailableException` at its timeout. After one, it gets `CredentialException` and the reason.

**Cause.** A client verified nodes of at most the next secret, so the rejection of a later node did not count.

**Fix.** A full invite keeps the endorsements of the last five replacements, and nodes present them. More would not fit the credential's datagram, so an older invite still gets "unavailable".
So does one across two replacements of which an earlier release made the second.

**A second cause.** Another model-run test then got "unavailable" with the old full invite. It signs its first requests, and a node that could not verify its credential dropped them.
Such a node now takes a request for routes or status without the signature, and answers it with a rejection.

**Cost.** About 100 bytes in a node's credential for each replacement.

**Tests.** `CredentialEndToEndTest#memberLearnsOfSeveralReplacements` and `CredentialExchangeTest#followsChainOfUpToFiveReplacementsButNoRivalChain`.
