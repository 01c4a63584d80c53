# A gateway whose credential ended reported commits as unavailable

Found by an independent, model-run test of credentials.

**Symptom.** The gateway's own credential was revoked with 8 transactions in flight. 7 had committed,
and all got 503 `unavailable` with no outcome and no ID, which invites a retry under a new ID.

**Cause.** `Gateway.routeRequest` ignored the transaction ID in the `CredentialException`.

**Fix.** A started transaction gets 504 `unknown` with its ID. It costs nothing.

**Test.** `GatewayCredentialTest.startedTransactionIsUnknownIfGatewaysOwnCredentialEnds`.
