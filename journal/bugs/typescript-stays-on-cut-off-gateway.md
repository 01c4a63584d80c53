# The TypeScript client stays on a gateway that reaches no node

**Open.** Found by an independent, model-run test.

**How it showed.** The first of two gateways loses its UDP path. `resolveOutcome` and `peekOutcome` of a committed ID gave `unknown` for 89 s. The Java client moves to the second gateway.

**Cause.** `http.ts` treats every response with an `outcome` as a success, and so keeps the gateway.

**Fix to try.** Select the next gateway after an outcome that is unknown because the nodes are unavailable.

**Test.** `failover.test.ts` is expected to fail.
