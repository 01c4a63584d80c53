# An HTTP function with two reads starves on a busy key

**Fixed.** Found by an independent, model-run test.

**How it showed.** A function reads a key with 5 additions a second, and then another key. It runs 16 to 18 times, and is refused after 16 s. With one `getAll` it commits.

**Cause.** `HttpFunctionCall` asks for locks only after a stale `PUT`. A conflict between two reads leaves `holdMillis` at 0, and no execution gets further.

**Fix.** Either kind of conflict makes the rerun lock. That alone would starve a function that declines: it had to rerun without locks, and conflicted between its reads again.
A decline or an exception on several locked records now counts if a plain snapshot, read while the locks last, equals them. The TypeScript client does the same.

**Failed attempt.** A rerun at first fetched all keys of the previous execution with its first read. A second independent, model-run test starved a function whose second key depends on
the first value: the gateway released the locks, because the next read lacked a locked key.

**Cost.** One snapshot for such an ending, in place of a rerun.

**Tests.** `HttpProgressTest`: `functionWithTwoReadsTakesLocks`, `functionWithTwoReadsDeclinesBesideRival` and `rerunLocksOnlyKeysThatItReads`; and `FunctionOrderTest`.
