# A conflict between two TypeScript reads ended the process

**Found by** an independent, model-run test, on real processes.

**How it showed.** A function started two reads and awaited them in order. At the first conflict, Node.js exited with an unhandled rejection.

**Cause.** The newest read is delivered first. It rejected as stale while the function still awaited the older one, so it had no handler.

**Fix.** The promise of each read counts as handled. The call itself still sees the failure.

**Cost.** None.

**Test.** `client.test.ts`

**Failed attempt.** That alone missed the promise of an async helper around a read, as a second model-run test showed. A stale execution now gets its reads oldest first.
Withholding them after the function had ended [caused a hang](typescript-stale-read-never-settles.md), and was undone.

**Helpers that nothing awaits yet.** A function that awaited other work before a helper's promise, or ended at an earlier helper's rejection, still ended the process.
While a function runs, the client now notes the promises of its asynchronous context through the promise hooks of Node.js, and marks the pending ones as handled once
the execution is stale. The errors of a stale execution were ignored already. A process-wide handler was rejected, because an application's own handler would still exit.

A function that caught the rejection of a `Promise.all` and returned was also blamed for an unawaited read. It now reruns.

**Cost of that.** Two hook calls for each promise of the process while a function runs; not measured. It needs Node.js 20.16, like the check for nested transactions.

**Tests.** `stale-read.test.ts`.
