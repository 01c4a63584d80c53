# The plan of a revival omitted a recent commit whose ID was older

Found by an independent, model-run test of the operator's tools.

**Symptom.** An ID that was three hours old committed seconds before a shard was lost. The list of
transactions in doubt did not have it.

**Cause.** Outcomes are stored by the time of their ID, and the list read them from one period before its
start. An ID can commit for the whole retention period.

**Fix.** The list reads every stored outcome, and selects by commit timestamp.

**Cost.** The plan reads all outcomes of the retention period on every node; not measured.

**Test.** `RevivalScenarioTest.listsRecentCommitOfOldId`.
