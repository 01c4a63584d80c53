# Reads of two ledgers stall beside chains of appends

Open. 12 transactions a second append to overlapping sets of records. A read of two of those records takes about 8 s, and can time out.

In one simulated seed, the p99 of such reads rose from 13 s to the timeout with the [floor register](../append-floor.md) of 884a1f4f.

**Cause.** By reading: such an append holds its locks for 3 to 5 s. A snapshot waits for those below its timestamp, and its validation then fails, so it waits for others behind a barrier.

**Built, and reverted until it has an independent test.** The commit "Order a snapshot in a chain of appends by the floor" lets a snapshot take part in the floor's protocol, so that it waits only once.
In three simulated runs, the median read fell from 6.6 to 10.5 s to 1.9 to 3.4 s, and the slowest from 18.2 to 4.0 s. The test below passed with 4 seeds.
Its model holds, and its five weakenings and four mutations fail. It changes the rule that keeps snapshots in real-time order, and has had no second reader, no run on real nodes and no full CI.

**Test.** `AppendLoadScenarioTest#readsOfTwoLedgersAreNotStalled` is expected to fail: about 22 of 30 reads exceed a timeout of 5 s.
