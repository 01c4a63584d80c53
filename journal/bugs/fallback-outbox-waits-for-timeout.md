# Another member's ID in the outbox blocks `FallbackClient` for its whole timeout

**Open.** Found by an independent, model-run test.

**How it showed.** One member leaves an ID in a phone's outbox, and another signs in. `resolveUnfinishedTransactions` then takes 20 s at every start. The other clients give `UNKNOWN` in 30 to 130 ms.

**Cause.** `FallbackTransport` takes every `UNKNOWN` for a missing answer, and waits until the deadline for a change of transport.

**Fix to try.** Distinguish an answer of `UNKNOWN` from a timeout.

**Test.** `HttpProgressTest#resolvesIdOfAnotherMemberBeforeTimeout` is expected to fail.
