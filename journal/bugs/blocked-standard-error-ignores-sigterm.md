# blocked-standard-error-ignores-sigterm

**Found by** an independent, model-run test of the command line.

**How it showed.** With a full pipe as standard error, `node`, `gateway` and `put` outlived three SIGTERMs.

**Cause.** Each printed a message before it stopped, and that write blocked. The same held for `cluster` and `import`.

**Fix.** A command waits 3 s for such a message. If anything else blocks, `node` exits with 1 after 20 s, and `gateway`
70 s after the sum of its two timeouts. A queue for the whole log was rejected, because a crash would lose its last
lines.

**Cost.** The message may be lost. Threads that log were [a separate bug](full-log-pipe-blocks-threads.md).

**Test.** `ClusterEndToEndTest.serverExitsOnSigtermWhileItsStandardErrorIsFull`.
