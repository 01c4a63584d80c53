# Damage to the last batch passes for a write that was never synced

**Found by** a review of the [store's](storage.md) design. It has been shown on one store, not on a network.

**How it showed.** After a power loss, one flipped bit in the last batch of the redo log removes that batch,
and the store reports no rollback. Only a co-owner that saw the write exposes the loss.

**Cause.** A torn write and a damaged one look alike. `store/sequence` tells them apart, but is synced only at
shutdown.

**Not fixed.** No fix was attempted. Syncing that file too would add a second sync to each batch.

**Test.** `DamageExtentTest.detectsDamagedLastBatchAfterPowerLoss` is expected to fail. After a shutdown, the
same damage is detected.
