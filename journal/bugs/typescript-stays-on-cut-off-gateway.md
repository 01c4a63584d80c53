# The TypeScript client stays on a gateway that reaches no node

Found by an independent, model-run test.

**How it showed.** The first of two gateways loses its UDP path. `resolveOutcome` and `peekOutcome` of a committed ID gave `unknown` for 89 s. The Java client moves to the second gateway.

**Cause.** `http.ts` treats every response with an `outcome` as a success, and so keeps the gateway.

**Fix.** After an outcome that is unknown for lack of a quorum, the next request goes to the next gateway.

**Cost.** The first call still ends as `unknown`.

**Test.** `failover.test.ts`
