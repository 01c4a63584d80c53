# A conflict between two TypeScript reads ended the process

**Found by** an independent, model-run test, on real processes.

**How it showed.** A function started two reads and awaited them in order. At the first conflict, Node.js exited with an unhandled rejection.

**Cause.** The newest read is delivered first. It rejected as stale while the function still awaited the older one, so it had no handler.

**Fix.** The promise of each read counts as handled. The call itself still sees the failure.

**Cost.** None.

**Test.** `client.test.ts`

**Failed attempt.** That alone missed the promise of an async helper around a read, as a second model-run test showed. A stale execution now gets its reads oldest first.
Withholding them after the function had ended [caused a hang](typescript-stale-read-never-settles.md), and was undone.

**Left.** A function that awaits other work before such a helper's promise, or that ends at an earlier helper's rejection, has to handle that promise itself, as with any other rejection. `stale-read.test.ts` is expected to fail.
