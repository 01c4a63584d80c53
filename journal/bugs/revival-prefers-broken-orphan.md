# A revival can commit an orphan in place of its acknowledged rival

**Fixed, except for some proposals that an earlier release has stored.** Found in the simulator, and reproduced on real processes by an independent, model-run test.

**How it showed.** A majority [broke](../lost-breaks.md) the read lock of T, whose `COMMIT` was accepted but undelivered. U wrote that key, and its client was told that it had committed.
The majority was then lost for good, and the survivor had received no break, no lock request and no outcome of either. If T's write reached the closed shard first, T committed on the version that U had used, and U was abandoned.

**Cause.** Decision owners accepted T's `COMMIT` before its write had a quorum, so only the lost majority knew that it must not commit.

**Fix.** With [conditional writes](../conditional-writes.md), a chosen break excludes the quorum that an accept needs, so T is never accepted. On real processes T is now aborted.
U's write is still lost if only lost owners had it, which is [`revival-half-applies`](revival-half-applies.md).

For proposals of an earlier release, an owner of a closed shard also restores the breaks that its own stored proposals list, before it answers a delivery.
That scans its pending rows once for each such write.

**What remains.** T has a stored proposal of an earlier release, the network is upgraded before the revival, and no owner of the closed shard has U's write or U's proposal. T then commits if its write arrives first.

| U's proposal | Fix |
|---|---|
| Is undecided in another shard | Not built: the barrier gets a first phase, in which every decision shard sends the breaks that its proposals list |
| Is lost, or was dropped with U's outcome | The survivors have the same state as if the lost majority had acknowledged T's write. Not built: expire and list T in both cases, which also expires some reported commits |

**Tests.** `LostBreakScenarioTest`: `revivalCommitsNoOrphanOfThisReleaseBesideLostRival` and `revivalKeepsRivalWhoseWriteFollowsOrphanWrite`.
`revivalCommitsNoStoredOrphanBesideLostRival` is expected to fail, for the second row. The first row has no test.
