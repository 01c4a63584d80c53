# A read-and-write was refused although its turn would have come in time

Found by an independent, model-run test of histories under load.

**Symptom.** On a counter with 40 adds a second, 4 of 10 read-and-write transactions were refused as
contended within 1 s of their 20 s.

**Cause.** An owner reported the number of older waiters, and the client charged a round trip and a
third for each. Queued adds commit concurrently.

**Fix.** An owner counts each run of consecutive guarded updates as one commit.

**Cost.** A call that would have been refused at once may now wait until its timeout.

**Test.** `RefusalKindScenarioTest#queuedUpdatesCountAsOneCommitOfTheQueue`.

**Open in part.** On real nodes the original case passed at dee6b202. At 5c9cbfaa it refused 4 of 10 transactions on an overloaded machine, and 1 of 10 on a busy one.
At 1115d05e one run refused none.

The same load ran on 7 simulated nodes with delays of 50 to 300 ms, with two seeds for each CPU slowdown. At slowdowns of 1, 4 and 8, all 60 calls committed, in up to 15 s.
At 14, where 6 and 17% of the adds did not commit either, 7 of 20 were refused. None of those was early: they ended after 15 to 18 s, and their clients' last queue position was 1.
So the simulator shows timeouts on saturated nodes, but no wrong estimate of the queue.
`SaturatedOwnerScenarioTest#functionsCommitAmongAddsOnSlowOwners` is an expected failure at a slowdown of 20. There the functions all commit if the same adds go to distinct keys.

Each function has to wait for a batch of adds, and the next batch for it. In that test, with 10 functions, they gave way to older adds 26 to 37 times.

| Built, and not kept but for the first | Commits of 10 functions; seeds 1 and 2, one run each |
|---|---|
| [No backups under overload](hot-record-overload.md); seed 1 had 4 before | 6 and 10 |
| Also, a queued function gives way only to an overdue wait | 8 and 10 |
| Instead, every older waiting add precedes a function's lock | 7 and 5 |
| Both | 7 and 8 |

The differences are within those between seeds. With 20 functions, four seeds each refused 7 to 9.

**Open conditions.** A function reads and writes a key that gets a steady stream of guarded updates. On saturated processors it is sometimes refused.
