# A conflict between two TypeScript reads ended the process

**Found by** an independent, model-run test, on real processes.

**How it showed.** A function started two reads and awaited them in order. At the first conflict, Node.js exited with an unhandled rejection.

**Cause.** The newest read is delivered first. It rejected as stale while the function still awaited the older one, so it had no handler.

**Fix.** The promise of each read counts as handled. The call itself still sees the failure.

**Cost.** None.

**Test.** `client.test.ts`

**Left.** A promise that the function derives from a read, and has not awaited yet, is its own to handle, as with any other rejection.
