# A function stays on a dead gateway although UDP has returned

**Open.** Found by an independent, model-run test.

**How it showed.** `FallbackClient` uses HTTP, and its gateway is killed while a function reads under an ID of the app. UDP returns, and the client selects it within 3 s. The call is still unknown after 20 s.

**Cause.** `HttpFunctionCall` answers the stopped read with an abort. That request starts after the retries were stopped, and uses up the timeout.

**Fix to try.** End the part without an abort when the transport changes.

**Test.** `HttpProgressTest#functionLeavesDeadGatewayWhenUdpReturns` is expected to fail.
