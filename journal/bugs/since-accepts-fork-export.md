# `export --since` accepted the export of owners that had just resumed

**Fixed**, in 9300793a. Found by a model-run reading of the journal.

**Suspicion.** Resumed owners served before they had a branch of their own. If the network had resumed the same epoch within 10 s, a fork's export passed as the base of an increment, which then omitted commits.

**Fix.** Resumed owners only elect their successor, so every export [names a branch](since-continues-fork-export.md). The bug did not reproduce at e081b48a.

**Test.** `ExportChainScenarioTest#refusesChangesSinceExportOfConcurrentResumption`.
