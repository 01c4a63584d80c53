# Reads of other keys make appends time out

**Open.** Found by an independent, model-run test.

**How it showed.** With no fault, 12 transactions a second each append to 5 of 60 ledgers over a delay of 150 ms. Another client reads 4,500 distinct keys a second. 46% of the appends time out. None does with 1,900 keys a second, or with fixed keys.

**Cause.** By reading: the [append floor](../append-floor.md) is the read mark of a reserved key. An owner keeps 2,048 marks, and each evicted one raises the mark of every key. The floor is then too recent for its checks, and no chain is cut.

**Fix to try.** Store the floor apart from the read marks.

**Test.** `AppendLoadScenarioTest#appendsCommitBesideReadsOfDistinctKeys` is expected to fail.
