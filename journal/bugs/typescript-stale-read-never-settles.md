# A read of a stale TypeScript execution never settles

**Open.** Found by an independent, model-run test.

**How it showed.** A function reads a key, and then two more with `Promise.all`, through a helper that releases a permit in `finally`. Each conflict leaks a permit, and with 4 permits the fifth or sixth call hangs. It is a regression of ade02005.

**Cause.** `Promise.all` ends the function at the first rejection, and `#deliverReads` then leaves the other reads pending.

**Fix to try.** Reject all pending reads in one task, oldest first. That can bring back [the unhandled rejection](typescript-conflict-kills-process.md).

**Test.** `stale-read.test.ts` is expected to fail.
