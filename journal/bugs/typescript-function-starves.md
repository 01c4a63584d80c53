# A TypeScript function starves on a busy key

**Fixed.** Found by an independent, model-run test.

**How it showed.** At a round trip of 300 ms, a function reads a key with 5 additions a second. It ran about 20 times and never committed, in 5 of 5 calls. `QuorateHttpClient` commits.

**Cause.** The client never asks for read locks: it sends neither `hold_ms` nor `function=true`.

**Fix.** After a conflict the client creates the next ID first, and locks the rerun's reads under it. A rerun still has a new ID, so a stale locked execution aborts its own.
As in Java, a decline or an exception on several locked records counts only if a snapshot equals them.

**Failed attempt.** A second independent, model-run test found two regressions in the first form. In a browser, locked reads that waited took all 6 connections, so the holder's commit
queued, and 3 of 20 functions committed. Over HTTP/1.1, an app's tabs now send one first locked read at a time, and a rerun that has waited 5 s for that reads without locks. And the owners aborted the ID of a rerun that took over 25 s.
A function that has outlasted the longest hold, 10 s, now reruns without locks.

**Cost.** One more round trip for each rerun, and rivals wait for its locks. No rerun starts in the last quarter of the timeout, up to 4 s.

**Test.** `progress.test.ts` and `cross-origin.test.ts`, on a real gateway.
