# A read of a stale TypeScript execution never settles

**Fixed.** Found by an independent, model-run test.

**How it showed.** A function reads a key, and then two more with `Promise.all`, through a helper that releases a permit in `finally`. Each conflict leaks a permit, and with 4 permits the fifth or sixth call hangs. It was a regression of ade02005.

**Cause.** `Promise.all` ends the function at the first rejection, and `#deliverReads` then leaves the other reads pending.

**Fix.** That part of ade02005 is undone, so every read settles. A hang in correct code is worse than a rejection that the function has left unhandled.

**Cost.** [The unhandled rejection](typescript-conflict-kills-process.md) is back for a third helper that is awaited in order. Resolving the remaining reads was rejected, because their values are of another snapshot.

**Test.** `stale-read.test.ts`, formerly an expected failure.
