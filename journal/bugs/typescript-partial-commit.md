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

**What is left.** If an unawaited callback waits for something else, and writes or throws only after the commit was sent, the function's other writes commit. Its late read, write or `decline` throws.

**Failed attempt.** Node's promise hooks show a pending promise that nothing awaits. A client that waited for those for up to 2 s caught a `forEach(async …)` that wrote after 500 ms.
An independent, model-run test then showed that a fully awaited `fetch` with a body or a redirect leaves such a promise too, as do a `CompressionStream` and the client's own read of many keys.
Those correct functions took 2.1 s in place of 0.1 s, ended as unknown with a short timeout, and 4 of 12 concurrent ones starved. It also missed a callback that started a second one. The wait was removed.

A probe with the hooks counted what is pending when a function returns:

| Function | Correct | Pending promises |
|---|---|---|
| Awaits `fetch`, and ignores the body | Yes | 2 |
| Awaits `Promise.race` with a timer | Yes | 2 |
| Starts a logger, or a callback of `forEach(async …)` | Either | 3 |
| Writes in a callback of `setTimeout` | No | 0 |

Refusing every pending promise thus breaks the first two, and misses the last. In a browser, the library sees nothing of the callback before the commit.
There the wrong function and the same one without its callback have equal histories, so the only safe ending refuses every function.

**Cost.** One task of the event loop for each concurrent read after the first.

**Tests.** In `client.test.ts`: "commits nothing if an unawaited read precedes awaited ones" and "commits nothing after a nested transaction that it has not awaited".
The known bug is "commits nothing if an unawaited callback outlasts its read and the function".
