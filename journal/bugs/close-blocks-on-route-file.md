# close-blocks-on-route-file

**Found by** an independent, model-run test of the fixes to the Java client.

**How it showed.** While the state directory's disk hung in `write`, `close` took 22 s with a timeout of 3 s.

**Cause.** The fix of [outbox-blocks-calls](outbox-blocks-calls.md) missed the route cache, which `connect` read and
`close` wrote on the caller's thread.

**Fix.** Both run on a worker, and the client goes on without the cache after its timeout. In the case that
showed it, `close` now takes 5.0 s: the timeout, and then the outbox's [least wait](outbox-throws-on-healthy-disk.md) of 2 s.

**Test.** `ConcurrentClientCallsTest.connectsWhileReadOfRouteCacheHangs` covers the read, through the same wait. No test
in the project can make the write hang.
