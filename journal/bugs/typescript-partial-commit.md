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

**Callbacks that wait for something else.** Such a callback wrote after the commit was sent. Node's promise hooks do show a pending promise that nothing awaits. The client now waits for those
for up to 2 s, and commits nothing if one uses the transaction or rejects. Refusing at once would break a function that only starts an upload of its log.

**What is left.** A callback that takes longer, that has a `then` or a `catch`, that a timer or an event starts, or that runs in a browser. Its late read, write or `decline` throws.
A probe with those hooks counted what is pending when a function returns:

| Function | Correct | Pending promises |
|---|---|---|
| Awaits `fetch`, and ignores the body | Yes | 2 |
| Awaits `Promise.race` with a timer | Yes | 2 |
| Starts a logger, or a callback of `forEach(async …)` | Either | 3 |
| Writes in a callback of `setTimeout` | No | 0 |

Refusing every pending promise thus breaks the first two, and misses the last. In a browser, the library sees nothing of the callback before the commit.
There the wrong function and the same one without its callback have equal histories, so the only safe ending refuses every function.

**Cost.** One task of the event loop for each concurrent read after the first. On Node.js, a function that leaves an unawaited promise pending commits up to 2 s later, and fails if that promise rejects meanwhile.

**Tests.** In `client.test.ts`: "commits nothing if an unawaited read precedes awaited ones", "commits nothing after a nested transaction that it has not awaited" and
"commits nothing if an unawaited callback writes after another call". The known bug is "commits nothing if an unawaited callback outlasts its read and the function".
