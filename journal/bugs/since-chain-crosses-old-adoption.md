# since-chain-crosses-old-adoption

Found by an independent, model-run test of upgrades.

**How it showed.** A network of da1d1ec was exported, restored from an earlier backup with `--keep-generation`, and upgraded. `export --since` accepted that export as its base,
so the chain had a value that the restore had rolled back.

**Cause.** The routes of da1d1ec list no adoption, so [the check of the base](since-chain-crosses-restore.md) finds none.

**Fix.** `--since` refuses every export of an earlier release. The marker is in the `network` field, so that it also covers an `ExportSummary` that a Java program has stored.
That costs one full export after the upgrade.

**Test.** `ImportExportTest.refusesChangesSinceExportOfEarlierRelease`.
