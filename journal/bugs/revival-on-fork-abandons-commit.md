# A revival can trust a lock break that a fork has chosen

**Fixed.** Found by a model-run reading of the docs and the journal.

**How it showed.** In the simulator, a client sends a change that [lists a break](../lost-breaks.md) which the chosen chain never made, as a client of a fork would. The majority is then lost.
The closed shard restored the break, which ended the write lock of a committed attempt. The survivors had that write, and the revival dropped it.

**Cause.** A closed shard relies on such lists, and they name no chain.

**Fix.** The lists are deleted, so a fork has no say in a revival. A write lock of this release applies with its outcome.

An undelivered `COMMIT` of an earlier release resolved as aborted, although it may have been reported. [A stored proposal now needs evidence](../lost-breaks.md#the-lists-are-gone).
Without it the attempt is still abandoned, now with or without a fork, but its ID is expired and listed: only the lost owners knew whether its write had a quorum.

**Tests.** `RevivedWriteScenarioTest#writeLockOfSurvivorsCommits` and `#expiresAndListsRevocableCommitWithoutEvidence`.
