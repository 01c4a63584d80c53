# A full log pipe blocks every thread that logs

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** While nobody reads standard error, each thread that logs waits, also a node's event loop.

**Cause.** The handler in `Logs` writes on the caller's thread. A queue was [rejected](blocked-standard-error-ignores-sigterm.md), because a crash would lose its last lines.

**Fix to try.** Write on one thread, and let the caller wait for a bounded time before it drops the line.

**Test.** `LogsTest#threadThatLogsDoesNotWriteToStandardError` is expected to fail. It shows which thread writes, and fills no pipe.
