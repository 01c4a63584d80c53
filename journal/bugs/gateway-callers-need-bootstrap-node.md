# A gateway's new callers needed the nodes of its invite

Found by an independent, model-run test of credentials.

**Symptom.** With the founder killed, each caller with no pooled client got 503, while the gateway
itself committed and was ready.

**Cause.** A caller's client knew only the bootstrap addresses of the gateway's invite.

**Fix.** It also gets up to 16 routes of the gateway's client. Addresses in the caller's invite stay
unused, because they are untrusted.

**Test.** `CredentialEndToEndTest.callerNeedsNoBootstrapNodeOfGateway`.
