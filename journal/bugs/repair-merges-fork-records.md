# A fork's records replaced the network's commits

Found by a model-run tester on real processes. Founders were restored and cut off, their fork committed, and the partition ended under load with 5% loss.
16 to 21 of 60 counters then continued from the fork's values, with no warning.

An owner that misses a commit fetches the record from any co-owner, which answered from its rows whatever its role. The network still named the forked nodes as owners.
A fork's folded updates were pushed the same way. Both messages now name their branch, and both ends must be active on it.

The same tester found a third way. A node that was killed while it staged a copy from a fork kept the rows, but forgot their source, and brought them into the
network's next configuration. The source's route is now stored until the rows are gone or have a role. `ForkedStagingScenarioTest` covers that.

The random runs could not show this: a run with a fork's trigger excuses its lost commits, whichever chain they belong to.
Both cases of `ForkedRepairScenarioTest` failed before the fix.
