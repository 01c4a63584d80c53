# A revival expires a staged commit that nobody has announced

**Open, by design.** It came with the [staged commit](../staged-commit.md).

**How it shows.** A client reports a commit. The announcements of its coordinator and of its learner reach no surviving owner, and a shard of the attempt is revived
before a recovery has run, as by `recover` after a move of all stores or by `recover --keep`. The ID then resolves as expired and is in the revival's list, and no write applies.
A restart, a handoff or an adoption keeps the commit, and so does a revival of a conditional proposal that a quorum of the merged stores has accepted.

If a record in a healthy shard has applied the commit and changed again, and its owners have forgotten the outcome, the attempt applies in part.
[An adoption can do the same](adoption-misses-applied-commit.md).

**Cause.** The stores have `STAGED` and every write. They had exactly the same rows just before a renunciation, after which the ID was refused.
A restored store can be undetectable, so a revival that committed on quorums of writes could silently commit a refused ID.

**Fixes to try.** Without renunciation, quorums of writes would prove the commit, but twice as many bookings failed beside a lost shard in the prototype.
A revival that could show that no source was restored might trust them too.

**Tests.** `StagedRevivalScenarioTest#keepsUnannouncedCommitAcrossMoveOfAllStores` and `UnopenedRevivalScenarioTest#majorityRestartsAfterStagedCommitInLostEpoch` are expected to fail. `StagedRevivalScenarioTest#expiresIdThatWasRenouncedAfterBackupOfAllStores` is their counterpart.
