# typescript-partial-commit

Open in part. **Found by** an independent, model-run test of the clients.

**How it showed.** A function booked two items in `forEach(async …)` and then awaited a read of the deposit. It
committed the charge for both items and booked one. A function that started a nested transaction without awaiting it
committed too, although the nested call was rejected.

**Cause.** The client looked for reads that were pending when the function returned, but delivered reads in order, so
any later awaited read let the unawaited ones finish. The rejection of a nested call did not void the execution.

**Fix.** Reads are still fetched in order, but are delivered newest first, and an older one only when the function
waits again. An unawaited read is therefore still pending when the function returns after a later one. `Promise.all`
works as before. A nested call voids the execution, whether or not it is awaited or caught.

**What is left.** If the function waits for something else while an unawaited callback gets its read, and that
callback writes or throws only after the commit was sent, the function's other writes commit. At the commit, that
program has made exactly the calls of a correct one whose callback has finished, which must commit, and JavaScript does not
reveal who awaits a promise. The late read, write or `decline` throws, which is an unhandled rejection unless the callback
catches it. A late `decline` used to be ignored. Refusing concurrent reads was considered. It breaks programs that use `Promise.all`, and misses the
same case with a single callback. A browser also cannot tell a nested call from a concurrent one.

**Cost.** One task of the event loop for each concurrent read after the first.

**Tests.** In `client.test.ts`: "commits nothing if an unawaited read precedes awaited ones", "commits nothing after a
nested transaction that it has not awaited", and, marked `todo`, "commits nothing if an unawaited callback outlasts its
read and the function".

**Open conditions.** A TypeScript function does not await a callback, which writes or throws after the commit was sent. The function's other writes commit.
