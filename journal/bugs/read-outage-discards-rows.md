# A device that failed every read for 8 s cost half of the records

**Found by** an independent, model-run test of the fix for [random read errors](transient-read-error-discards-store.md). **Fixed.**

**How it showed.** On ext4 over a loop device, all reads failed for 8 s while writes succeeded, and 30% of `rows.db` was not cached. 286 of 600 records were left,
on one node and on three. An outage of 1 s with an uncached `marker` truncated that file.

**Cause.** The uncached blocks failed in each of the five passes, and the cached ones counted as proof that the device worked. The wrong guess was that a lost volume also fails its syncs.

**Fix.** Between the passes, `rows.db` is evicted from the page cache with `posix_fadvise`, and most of 16 evenly spaced blocks must then be readable. That applies to lost pages too, and not only to a table that does not open.

**An attempt that failed.** One `O_DIRECT` read as the proof. It [can come from the cache](cached-direct-read-discards-rows.md), and it [broke the start](direct-read-fails-start.md).

**Rejected.** Spreading the passes over time, which only moves the length of the outage that loses data.

**Cost.** On Android, macOS and Windows, or if half of `rows.db` is unreadable, a real bad sector keeps the node from starting, and the error says what to remove.

**Several devices.** If one device of a volume fails reads for a while, the sample passes and its blocks looked like bad sectors. A read error is therefore never damage if `/sys` lists several devices under the volume,
or on Btrfs, bcachefs and ZFS, which hide theirs and may ignore the eviction. The cost above now applies there too. This ran against a mock of `/sys`, and on none of those file systems.
A disk that fails the same minority of its blocks in every pass and later recovers, as a hardware array may, gives the replies of bad sectors, on which a node must start.

**Tests.** `ReadErrorTest.readOutageDiscardsNothing` and `outageOfOneOfSeveralDevicesDiscardsNothing`.
