# since-chain-crosses-old-adoption

Open. **Found by** an independent, model-run test of upgrades.

**How it showed.** A network of da1d1ec was exported, restored from an earlier backup with `--keep-generation`, and upgraded. `export --since` accepted that export as its base,
so the chain had a value that the restore had rolled back.

**Cause.** The routes of da1d1ec list no adoption, so [the check of the base](since-chain-crosses-restore.md) finds none.

**Why it is not fixed.** `--since` would have to refuse every export of an earlier release. That was not tried. The changelog has an upgrade step.

**Test.** None. It needs stores that an earlier release has adopted.
