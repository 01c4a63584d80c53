# Damage to the last batch passed for a write that was never synced

**Found by** a review of the [store's](../storage.md) design. It was shown on one store, not on a network.

**How it showed.** After a power loss, one flipped bit in the last batch of the redo log removed that batch,
and the store reported no rollback. Only a co-owner that saw the write exposed the loss.

**Cause.** A torn write and a damaged one look alike. `store/sequence` tells them apart, but was synced only at
shutdown.

**Fix.** That file is synced after the log and before the acknowledgement. An acknowledged batch is therefore
at or below its number, and a torn one is above it. A store that lacks an acknowledged batch counts as restored.

**Rejected.** Counting every torn tail as damage: an ordinary power cut of all owners would need an operator.
Writing each batch twice before one sync: a truncated or zeroed log loses both copies.

**Cost.** A second `fdatasync` for each batch. `StorageBenchmark 35000 1 150` wrote 6.1 and 6.7 KB a booking in two
runs before, and 9.1 to 11.8 KB in three runs after. It took 661 and 752 us of CPU before, and 831 to 1,167 us after.
The disk was shared and too noisy to compare the latency, which should be that of two syncs.
A [fill word in the log](../store-cost.md#one-sync) replaced that sync for a while, and was less safe.

**Tests.** `PowerLossTest` keeps only the synced content of each file. `detectsDamagedLastBatchAfterPowerLoss` flips,
zeroes and truncates the last batch, and `reportsNoRollbackAfterTornWrite` tries every prefix of both writes.
