# FallbackClient reported an unwritten execution after it returned to UDP

**Found by** an independent, model-run test, on real processes.

**How it showed.** A gateway paused with commits in its sockets. The functions reran over UDP, and the gateway then committed their first executions.
12 to 16 of 30 calls reported a pickup code that was not stored.

**Cause.** That of [the move in the other direction](fallback-reports-unwritten-execution.md).

**Fix.** The same.

**Cost.** None beyond that fix.

**Test.** `ClientContractTest#rerunsFunctionAfterReturnToUdpOnlyIfItsReadIsStale`
