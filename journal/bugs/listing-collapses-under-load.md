# Listing collapsed under sustained overload

**Found by** a model-run tester in 3 of 3 runs, with three nodes on one core and one gateway. 8 callers got 23 to 32 pages of 190 kB a second, and 240 callers 1.5 to 4.3.

**Causes.**

1. The requests of `PageDownload` had no shedding rank. They started before their read was admitted and were hedged, and each scanned the page again.
2. A page counted as one key. A client's window held 256 of them, and a node assumed that it could serve at least 50 a second.
3. Each retransmission scanned the page again. Only real nodes showed this: with 1 and 2 fixed, they were saturated and served 3 pages in 12 s.

**Fix.** Only one download of a read that a quorum has served is exempt; any other has the highest rank. A page weighs one key more for every 64 records of its limit.
An owner ignores a retransmission while the first copy waits or its large reply is in transfer, and a client that knows of an overload does not hedge.
Downloading only after the quorum would cost every page a round trip, and was not built.

The simulator now charges 4 µs for each entry of a scan, which is an estimate. Three nodes with a CPU slowdown of 15 served these pages of 500 records in 30 s; seed 1, one run each:

| Clients | Callers | Before | 1 and 2 fixed | The same, 8 callers |
|---|---|---|---|---|
| 1 | 240 | 345 | 405 | 351 |
| 240 | 240 | 184 | 345 | 405 |
| 20 | 1,000 | 70 | 391 | 395 |

Pages a second on the tester's real processes, beside one writer; one run each:

| Build | 8 callers | 240 callers |
|---|---|---|
| Before | 34 | 2.7 |
| Ranks and weights | 31 | 11 |
| Also no scan for a retransmission | 39 | 23 |
| **Also no hedging under overload** | 38 | 29 |

**Cost.** Within 30 s after an overload, a page whose source fails waits 10 s for the next source.
The weight follows the limit, not the partition's size. A new client runs 16 pages with a limit of 1,000 at a time, and doubles that with each round of results while calls wait.

**Test.** `ListingOverloadScenarioTest`, `OverloadScenarioTest#ownersSendNoPageToRejectedRead` and `ListingScenarioTest#ownerScansOnceForRetransmittedDownload`.
