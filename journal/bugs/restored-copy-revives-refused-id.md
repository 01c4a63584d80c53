# A restored store made a revival trust a minority's accept

**Fixed for lock breaks, and open for renunciations.** Found by an independent, model-run test of [the fix](../revived-accepts.md) of `refused-id-commits-after-revival`.

**Symptom.** One of three owners has accepted a proposal. The others abort the ID and lose their disks. One of them is restored from an earlier backup before
the revival, and the refused ID commits.

**Cause.** Two merged stores were a majority, which would have known an `ABANDON`. A restored store has forgotten its vote.

**Fix.** A register lists the owners that have accepted its ballot, and merges unite those sets. Without evidence from a record, the revival needs a quorum in that set.
Counting only stores that are no copies was rejected: `--keep-invites` marks every store as a copy, whatever its age.

**Cost.** About 10 bytes in each register. After a move, a commit whose every announcement was lost now also expires if an acceptor is missing,
or if a handoff or a recovery had begun to replace its accepts. An abort that is only accepted always expires, so its register needs no set.
With a set there too, more writes were refused in `resolvesIdsAndWritesLockedRecordsDuringBacklog`; one seed was run, so that may be chance.

**Accepts of earlier releases** had no such set, and were adopted. A node now adds itself to each one when it starts. Distrusting them all would expire a reported commit
when a stopped network is upgraded and moved.

**Overturned accepts.** This release overturns no accept. An earlier one did, by a break or a renunciation, so its backup can have a quorum of accepts for an ID that was then aborted.
[A stored proposal now needs evidence](../lost-breaks.md#the-lists-are-gone), or each carried write at a quorum of the stores. That excludes every break.

**Two histories for a renunciation.** Every store has the accept and the write, and none has an outcome. Either the network crashed after the commit was reported, and its stores were moved intact.
Or these are backups of every owner from that instant, and the running network then abandoned the attempt because its coordinator had renounced it. The first has lost no store, so promise 1 requires the commit.
By the documents of 0.3.0, a record shard whose acknowledgements are lost leads to the second.
`#expiresIdThatWasRenouncedAfterBackupOfAllAcceptsAndWrites` injects that `ABANDON`, and is expected to fail.

**Adoption of a staged commit.** A revival expires such an ID, but an adoption commits it as a whole if the copies have `STAGED` and its writes. An adoption is also how
a stopped network moves, and it prints no list, so expiring there would silently lose the commits that were reported just before the stop.
`StagedRevivalScenarioTest#adoptionCommitsNoIdThatWasRenouncedAfterBackup` is expected to fail. TLC found this case.

**Tests.** `RevivedAcceptScenarioTest#expiresAbortedIdBesideStoresFromEarlierBackup`, `#expiresIdThatBreakHasAbortedAfterBackupOfAllAccepts`,
`#keepsUnannouncedCommitAcrossMoveOfAllStores` and `#keepsCarriedCommitWhoseWriteIsInAllMovedStores`.
