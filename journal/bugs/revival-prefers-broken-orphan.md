# A revival can commit an orphan in place of its acknowledged rival

**Fixed.** Found in the simulator, and reproduced on real processes by an independent, model-run test.

**How it showed.** A majority [broke](../lost-breaks.md) the read lock of T, whose `COMMIT` was accepted but undelivered. U wrote that key, and its client was told that it had committed.
The majority was then lost for good, and the survivor had received no break, no lock request and no outcome of either. If T's write reached the closed shard first, T committed on the version that U had used, and U was abandoned.

**Cause.** Decision owners accepted T's `COMMIT` before its write had a quorum, so only the lost majority knew that it must not commit.

**Fix.** With [conditional writes](../conditional-writes.md), a chosen break excludes the quorum that an accept needs, so T is never accepted. On real processes T is now aborted.
U's write is still lost if only lost owners had it, which is [`revival-half-applies`](revival-half-applies.md).

[A stored proposal now needs evidence](../lost-breaks.md#the-lists-are-gone) of its outcome, or a quorum for each write. A broken attempt has neither, whatever became of U.
An undelivered U of an earlier release has neither too, and is then expired with T.

**Tests.** `LostBreakScenarioTest`: `revivalCommitsNoOrphanOfThisReleaseBesideLostRival` and `revivalCommitsNoStoredOrphanBesideLostRival`.
`RevivedWriteScenarioTest#expiresAndListsRevocableCommitWithoutEvidence` has a healthy decision shard.
