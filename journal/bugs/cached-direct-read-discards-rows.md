# A direct read from the cache passed for a working device

**Found by** an independent, model-run test of the first fix for [read outages](read-outage-discards-rows.md). **Fixed.**

**How it showed.** On btrfs with `compress=zstd` and on ext4 with `data=journal`, a read outage of 8 s cost 128 to 186 of 600 records.

**Cause.** Those file systems accept `O_DIRECT`, and serve it from the page cache.

**Fix.** The file is evicted from that cache, and most blocks of a sample must be readable afterwards. **Cost.** Only Linux can confirm a bad sector.

**Test.** `ReadErrorTest.readOutageDiscardsNothing`, with a mutation that omits the eviction.
