# The import that should open a closed shard could never finish

Found by an independent, model-run test of the operator's tools.

**Symptom.** After `recover --create-empty`, every import ended with "run it again to finish". It happened
if a commit was in flight when the shard was lost, or if the file had the changes under a prefix.

**Cause.** A closed shard serves only messages that are marked as an import's, and two that an import
depends on were not: the writes that recovery delivers for a chosen `COMMIT`, whose locks the import waits
for, and the export with which the import finds the keys under a prefix.

**Fix.** Both are marked. A recovered write has its whole value and version, so it is right on an empty
shard, and the import keeps it. It costs nothing.

**Tests.** `RevivalScenarioTest.closedShardTakesWritesOfCommitThatWasInFlight` and
`RecoveryCommandsTest.onlyFullExportOpensShardAndPrefixChainLoadsWhileClosed`.
