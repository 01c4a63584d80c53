# typescript-watch-yields-after-abort

**Found by** an independent, model-run test of the clients.

**How it showed.** After its signal had aborted, a watch yielded up to 55 more snapshots, for up to 32 s.

**Cause.** The signal closed the connection, but the events that had already arrived were still yielded.

**Fix.** The watch checks the signal before it yields.

**Cost.** None.

**Test.** In `client.test.ts`, "yields no received snapshot after a watch's signal has aborted".
