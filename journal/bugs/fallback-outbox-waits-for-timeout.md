# Another member's ID in the outbox blocks `FallbackClient` for its whole timeout

**Fixed.** Found by an independent, model-run test.

**How it showed.** One member leaves an ID in a phone's outbox, and another signs in. `resolveUnfinishedTransactions` then takes 20 s at every start. The other clients give `UNKNOWN` in 30 to 130 ms.

**Cause.** `FallbackTransport` takes every `UNKNOWN` for a missing answer, and waits until the deadline for a change of transport.

**Fix.** An `UNKNOWN` that arrives before the timeout, on a transport that is still selected, counts as an answer.

**Cost.** None.

**Test.** `HttpProgressTest#resolvesIdOfAnotherMemberBeforeTimeout`, whose client has a longer timeout than the test.
