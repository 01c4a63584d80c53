# The import of a selection opened a closed shard

Found by an independent, model-run test of the operator's tools.

**Symptom.** After `recover --create-empty`, the import of lines selected with `jq` opened the shard. An
`add` committed on an absent record, the full import then skipped it, and a balance of 520 ended as 20.

**Cause.** Only a file with partial exports counted as a selection, and one with no export at all did not.

**Fix.** Only a file with a full export opens shards.

**Cost.** A shard that is loaded from handwritten lines needs `quorate recover --open`.

**Test.** `RecoveryCommandsTest.onlyFullExportOpensShardAndPrefixChainLoadsWhileClosed`.
