# An import opened a shard that was created empty while it ran

Found by an independent, model-run reading of the operator's tools. It was not reproduced with a running import.

**How it would show.** An import with a long `--timeout` writes some batches to a shard, which is then lost and created empty. The import continues, and opens the shard without those records.

**Cause.** At its end, the import opened every shard that awaited one.

**Fix.** It notes the highest generation of epochs at its start. A closed shard of a higher one stays closed, and the command exits with 1 and says to run it again.

**Cost.** One more status of the network for each import of a full export.

**Test.** `RecoveryCommandsTest#emptyShardIsClosedUntilImportAndHalfAppliedKeysAreListed` calls the import's last step with a generation from before the revival.
