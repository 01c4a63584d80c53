# A function stays on a dead gateway although UDP has returned

**Fixed.** Found by an independent, model-run test.

**How it showed.** `FallbackClient` uses HTTP, and its gateway is killed while a function reads under an ID of the app. UDP returns, and the client selects it within 3 s. The call is still unknown after 20 s.

**Cause.** `HttpFunctionCall` answers the stopped read with an abort. That request starts after the retries were stopped, and uses up the timeout.

**Fix.** The part ends without an abort once the transport has changed. A request that a function's call starts after the change, such as its commit, is no longer repeated either.

**Cost.** None.

**Test.** `HttpProgressTest#functionLeavesDeadGatewayWhenUdpReturns`.
