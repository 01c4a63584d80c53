# gateway-credential-ends-token-watch

**Found by** an independent, model-run test of credentials.

**How it showed.** When a gateway's own invite ended, the TypeScript watch of a caller with a valid token threw a 401
and never resumed.

**Cause.** The stream sent `event: error`, which is final, whoever's credential had ended.

**Fix.** Only a caller's own invite causes that event. Otherwise the stream closes, and the reconnection gets 503 with
the reason.

**Cost.** None.

**Test.** `GatewayCredentialTest.watchEndsWithoutErrorEventIfGatewaysOwnCredentialEnds`.
