# The backoff of restarts delays a resumption beyond 30 s

**Open.** Found by an independent, model-run test.

**How it showed.** Every read of `rows.db` fails for 53 s on three nodes. In 2 of 3 runs, the first commit came 33 to 34 s after the fault's end.

**Cause.** `NodeSupervisor` waits up to 30 s between starts, and the resumption takes 3.5 s more.

**Fix to try.** Limit that backoff to 15 s.

**Test.** None. The supervisor waits in real time, and the simulator has none.
