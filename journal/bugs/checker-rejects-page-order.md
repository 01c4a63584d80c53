# The history checker rejects a page order that the guarantees allow

Fixed. Found by the random seeds 432603 and 433159 at 902bcaba.

**Symptom.** `snapshot_out_of_order`, with a page of a listing in the cycle. The page has a commit, and lacks an unrelated one
that was acknowledged earlier, during the page's call. The [guarantees](../../docs/guarantees.md#reads-and-ordering) allow that, because a page has no validation round.

**The traces.** Each page read at a timestamp about 3 s ahead of the run's time, and waited about 2 s for a lock on `item/~/0`.
Meanwhile another key's commit passed the partition's read mark. The lock's attempt then committed below the mark. Times are seconds of the run.

| Seed | Page's call | Page's timestamp | Omitted commit: acknowledged, timestamp | Included commit: acknowledged, timestamp |
|---|---|---|---|---|
| 432603 | 20.573 to 22.996 | 23.576004 | 21.473, 23.576005 | 22.961, 23.560005 |
| 433159 | 13.423 to 15.526 | 16.657000 | 13.690, 16.661002 | 15.515, 15.499000 |

No fork is involved: in each run, the page and both commits used the same branch and epoch.

**Cause.** `SerializabilityCheck.checkSnapshotOrder` gives pages no real-time edges, but still traverses their nodes. The real-time edge
between the two commits and the page's two version edges form a cycle. The search runs only if the history has a snapshot of several keys.

| Option | Result |
|---|---|
| Exclude the pages' nodes from that search | Both seeds pass at 902bcaba with unchanged event counts, and `HistoryCheckerTest` passes. Chosen after a second reading: the search without real-time edges still has the pages, and writers keep their own edges. |
| Give pages a validation round | Not built. It would make pages strictly serializable, for another round trip. |

**Test.** `PageCheckTest.acceptsPageWithOnlyLaterOfTwoUnrelatedCommits` failed without the change. Two earlier versions, whose snapshot had one key, did not reproduce the report.
