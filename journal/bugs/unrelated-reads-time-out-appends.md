# Reads of other keys make appends time out

**Fixed.** Found by an independent, model-run test.

**How it showed.** With no fault, 12 transactions a second each append to 5 of 60 ledgers over a delay of 150 ms. Another client reads 4,500 distinct keys a second. 46% of the appends time out. None does with 1,900 keys a second, or with fixed keys.

**Cause.** The [append floor](../append-floor.md) was the read mark of a reserved key. An owner keeps 2,048 marks, and each evicted one raises the mark of every key. The floor was then too recent for its checks, and no chain was cut.

**Fix.** The floor is a field of its own, which evictions do not raise. Handoffs and restarts still carry it with the marks, so they raise it once. [Polls of the change feed](feed-polls-time-out-appends.md) had the same effect.

**Cost.** None.

**Tests.** `AppendLoadScenarioTest#appendsCommitBesideReadsOfDistinctKeys`, `ReadMarksTest` and `mutations/append-floor.toml`. Real nodes were not run.
