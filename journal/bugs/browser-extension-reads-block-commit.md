# In a browser, locked reads blocked commits, and a frozen tab delayed them

**Fixed.** Found by an independent, model-run test in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| Beside 4 watches, 8 of 21 functions that read 3 shared keys in turn were refused | Only an execution's first locked read took the turn. Later reads waited for locks on both free connections, so the holder could not send its commit | The turn lasts from the first locked read to the result |
| After another tab froze, a rerun with 3 reads ended as unknown | The frozen tab kept the Web Lock, and each read waited 5 s for it | An execution waits once. It then steals and releases a lock that another tab holds |

**Cost.** Over HTTP/1.1, the reruns of one app run one at a time, also on unrelated keys. One that has waited for 5 s runs without locks.

**Tests.** In `cross-origin.test.ts`: "locks the reads of one function at a time, until its commit" and "takes the turn for locked reads from a tab that never ends it".
