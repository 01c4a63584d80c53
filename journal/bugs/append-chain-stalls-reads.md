# Reads of two ledgers stall beside chains of appends

Open. 12 transactions a second append to overlapping sets of records. A read of two of those records takes about 8 s, and can time out.

In one simulated seed, the p99 of such reads rose from 13 s to the timeout with the [floor register](../append-floor.md) of 884a1f4f.

**Cause.** By reading: such an append holds its locks for 3 to 5 s. A snapshot waits for those below its timestamp, and its validation then fails, so it waits for others behind a barrier. No fix was tried.

**Test.** `AppendLoadScenarioTest#readsOfTwoLedgersAreNotStalled` is expected to fail: about 22 of 30 reads exceed a timeout of 5 s.
