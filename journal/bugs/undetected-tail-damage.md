# Damage to both `sequence` and the last batch is not detected

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** A store without a valid `sequence` file, whose last redo batch is damaged, opens as intact without that acknowledged batch. A reachable co-owner that saw the write still exposes the rollback.

**Cause.** Only `sequence` distinguishes a damaged last batch from one that a power loss has torn.

**Fix to try.** Count a store as restored if it has a torn batch and no valid `sequence`.

**Test.** `StoreCorruptionTest#damagedLastBatchIsDetectedWithoutTheSequenceFile` is expected to fail.
