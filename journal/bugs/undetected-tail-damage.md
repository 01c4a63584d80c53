# Damage to both `sequence` and the last batch was not detected

**Found by** a model-run reading of the docs. **Fixed.**

**How it showed.** A store without a valid `sequence` file, whose last redo batch was damaged, opened as intact without that acknowledged batch, and could resume.

**Cause.** Only `sequence` tells a damaged last batch from one that a power loss has torn, and an invalid file counted as 0.

**Fix.** A store with more than one batch and no valid number is suspect, so it merges every owner before it resumes. That needs no torn batch as evidence,
because damage can erase its header too. A kill can leave the first batch without a number.

**Cost.** Damage to `sequence` alone also makes the node wait for every owner after a full restart.

**Tests.** `StoreCorruptionTest.damagedLastBatchIsDetectedWithoutTheSequenceFile` and `ReadErrorTest.badSectorOfSmallFileIsDamage`.
