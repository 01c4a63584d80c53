# A stopping gateway accepted new watches

Found by an independent, model-run test of the clients.

**Symptom.** After SIGTERM, with a request in flight, a new `GET /v1/watch` got 200 and not 503.

**Cause.** `Gateway.close` closed the limit on requests, but not the one on watches.

**Fix.** It closes both before it waits for the requests in flight. This costs nothing.

**Test.** `GatewayGuardTest.answersTransactionInFlightBeforeItStops`.
