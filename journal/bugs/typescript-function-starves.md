# A TypeScript function starves on a busy key

**Open.** Found by an independent, model-run test.

**How it showed.** At a round trip of 300 ms, a function reads a key with 5 additions a second. It ran about 20 times and never committed, in 5 of 5 calls. `QuorateHttpClient` commits.

**Cause.** The client never asks for read locks: it sends neither `hold_ms` nor `function=true`.

**Fix to try.** Lock the reads after a conflict, as `HttpFunctionCall` does.

**Test.** `failover.test.ts` is expected to fail.
