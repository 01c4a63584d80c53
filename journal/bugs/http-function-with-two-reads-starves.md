# An HTTP function with two reads starves on a busy key

**Fixed.** Found by an independent, model-run test.

**How it showed.** A function reads a key with 5 additions a second, and then another key. It runs 16 to 18 times, and is refused after 16 s. With one `getAll` it commits.

**Cause.** `HttpFunctionCall` asks for locks only after a stale `PUT`. A conflict between two reads leaves `holdMillis` at 0, and no execution gets further.

**Fix.** Either kind of conflict makes the rerun lock. That alone would starve a function that declines: it has to rerun without locks, and conflicts between its reads again.
A rerun therefore fetches all keys of the previous execution with its first read. The TypeScript client does the same.

**Cost.** A rerun may fetch and lock a record that it no longer needs.

**Tests.** `HttpProgressTest`: `functionWithTwoReadsTakesLocks` and `functionWithTwoReadsDeclinesBesideRival`.
