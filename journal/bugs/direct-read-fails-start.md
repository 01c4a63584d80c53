# A direct read made the first start after a bad sector fail

**Found by** an independent, model-run test of the first fix for [read outages](read-outage-discards-rows.md). **Fixed.**

**How it showed.** With one bad sector, the start exited with a `NullPointerException`, or claimed that SQLite's library did not load. A second start worked.

**Cause.** After an `O_DIRECT` read into a heap buffer, OpenJDK 17 caches an aligned slice as the thread's temporary buffer, and fails when it frees it.

**Fix.** The store no longer uses `O_DIRECT`. **Cost.** None.

**Test.** The unit tests had replaced that read, which hid the bug. `ReadErrorTest` now runs the real eviction. Only the tester's script shows the old failure.
