# watch-ignores-sigterm

**Found by** an independent, model-run test of the command line.

**How it showed.** `quorate watch` outlived three SIGTERMs while the reader of its output had stalled.

**Cause.** The command replaces the JVM's signal handlers, and its last check of the output waited for the listener,
which was blocked in a write.

**Fix.** If the command has not ended 5 s after the signal, it exits with 1, as for any output that cannot be written.

**Cost.** The last snapshot may be cut off.

**Test.** `ClusterEndToEndTest.watchExitsOnSigtermWhileItsPipeIsFull`.
