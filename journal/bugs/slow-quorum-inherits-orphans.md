# IDs settle late when a failure leaves their backlog to a slow owner

Narrowed. Found by random seed 260136 at c8224072, which failed with `late_settlement`. No data was lost.

**Symptom.** A burst of 4,420 declines met lossy links and restarts. One of three owners was then lost, and one of the other two had a CPU slowdown of 16.
30 s later the two still held 885 and 683 locks, and were still settling the burst's IDs.

**Cause.** Admission follows the capacity of the fastest quorum, so that one slow owner limits nobody. When a fast owner fails,
the IDs that were admitted before need the slow one.

**The backlog also collapsed the shard.** With two of three owners left, the slow one had a single sender, and its overload signal is the
second longest delay. It therefore kept starting jobs. The fast one enlarged its window with each finished job, however long that had waited.

The table is for 3,000 orphans and a slowdown of 30. Each second for 36 s, one client resolved an orphan and one wrote an orphan's key. Each row is one run.

| Variant | Late IDs | Settled 58 s after the failure | Resolutions unknown | Writes not committed | Slowest committed write |
|---|---|---|---|---|---|
| 9f64addc | 1,877 | 1,235 | 11 | 11 | 15 s |
| A co-owner's delay alone is overload | 1,549 | 2,978 | 2 | 21 | 10 s |
| That, and a window grows only for jobs below 3 s | 2,101 | 2,952 | 0 | 7 | 10 s |
| That, with 2 s | 2,193 | 2,819 | 0 | 0 | 12 s |
| The delay only shrinks budgets, 2 s, and awaited jobs first | 2,007 | 2,828 | 0 | 0 | 6 s |
| Chosen: that, and no growth for a job that sends nothing | 1,850 | 3,000 | 0 | 6 | 13 s |
| The same with seed 2 | 2,490 | 2,885 | 0 | 0 | 9 s |
| The same with seed 3 | 1,526 | 3,000 | 0 | 0 | 6 s |

Limits of 1.3 and 1.5 s settled fewer IDs. Delaying an abort's proposal without votes left as many late.

At a138e737, 1,912 were late. Under the backlog the slow owner receives about 4 lock requests and 3 proposals for each abort that it finishes. Without any proposal
without votes 1,280 were late; with that and a window of at most 192, 1,495; with that and half the growth below 1.5 s, 1,814. None was kept.

**Writes were refused** for as long as the backlog lasted, because the slow owner admitted no call while its jobs waited. That wait now leaves new calls about a quarter of the capacity.
Seeds 1 to 6 refused 3 to 26 of 40 writes just before that change, and none with it. A flood of orphans is still limited to what the owners can settle (`admitsNoMoreOrphansThanItCanAbort`).

The predicted backlog of orphans has the same limit, which `OrphanBacklogTest` now expects.

A rare write was still refused as unavailable after 8 s, because a stalled round counted as queued only if a whole quorum made it wait. It now retries if the rest of that quorum has granted its lock.
The cause was found by reading; the two tests that had failed pass with the change.

**What remains.** A resolution took up to 15 s. IDs that nobody asks for stay late. The slow owner handles about 1,100 messages a second, and an abort takes at least 5, so these would need
14 s at best, and a slower owner any longer. The owners reach about a third of that rate. Admission would have to follow the slowest owner, so that one slow node
would limit its shards, or one message would have to abort many IDs. Neither was tried. With the corrected [round trip](own-replies-shorten-round-trip-estimate.md) and fewer copies of votes, 2,045 were late in one run.

**Tests.** In `OrphanOverloadScenarioTest`, `settlesOrphansAfterFastOwnerFails` is expected to fail; its control, without the failure, has no late ID.
`resolvesIdsAndWritesLockedRecordsDuringBacklog` and `recoversAwaitedLockBeforeOlderLocks` cover the fix.
The first required all 40 writes to commit, which its seed did by chance: a change that adds three messages to each commit left 39, with 2 of 5 seeds.
A limit of 2 refusals was chance too: seeds 1 to 8 had 0 to 14, and 4 of 10 exceeded it. A trace showed the slow owner's rejections.
Without the fix, 6 of 8 seeds failed the other assertions, and the two others refused 18 and 20 of 40.
Seeds 1 to 20 now refuse none, so the test requires all 40 again, with eight seeds.

**Open conditions.** An owner fails while thousands of IDs have no outcome, and the remaining quorum needs a node that is many times slower. The IDs that nobody asks for settle late. So did one ID of 6,068 when
the nodes of a bare quorum [had several times more work than they could do](regional-late-settlement.md).
