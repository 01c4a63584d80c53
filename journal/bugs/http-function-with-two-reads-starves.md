# An HTTP function with two reads starves on a busy key

**Open.** Found by an independent, model-run test.

**How it showed.** A function reads a key with 5 additions a second, and then another key. It runs 16 to 18 times, and is refused after 16 s. With one `getAll` it commits.

**Cause.** `HttpFunctionCall` asks for locks only after a stale `PUT`. A conflict between two reads leaves `holdMillis` at 0, and no execution gets further.

**Fix to try.** Ask for locks after either kind of conflict.

**Test.** `HttpProgressTest#functionWithTwoReadsTakesLocks` is expected to fail.
