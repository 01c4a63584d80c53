# A device that failed every read for 8 s cost half of the records

**Found by** an independent, model-run test of the fix for [random read errors](transient-read-error-discards-store.md). **Fixed.**

**How it showed.** On ext4 over a loop device, all reads failed for 8 s while writes succeeded, and 30% of `rows.db` was not cached. 286 of 600 records were left,
on one node and on three. An outage of 1 s with an uncached `marker` truncated that file.

**Cause.** The uncached blocks failed in each of the five passes, and the cached ones counted as proof that the device worked. The wrong guess was that a lost volume also fails its syncs.

**Fix.** Between the passes, an `O_DIRECT` read of one of the first 16 blocks of `rows.db` must succeed. That now applies to lost pages too, and not only to a table that does not open.

**Rejected.** Spreading the passes over time, which only moves the length of the outage that loses data.

**Cost.** Where that read is impossible, as on Android or with blocks above 4 KiB, a real bad sector keeps the node from starting, and the error says what to remove.

**What is left.** A volume of several devices of which one fails reads for a while, and a file system that serves `O_DIRECT` from its cache. Their failing blocks look like bad sectors. Neither was run.

**Test.** `ReadErrorTest.readOutageDiscardsNothing`.
