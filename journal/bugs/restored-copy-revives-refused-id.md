# A restored store made a revival trust a minority's accept (fixed)

Found by an independent, model-run test of [the fix](../revived-accepts.md) of `refused-id-commits-after-revival`.

**Symptom.** One of three owners has accepted a proposal. The others abort the ID and lose their disks. One of them is restored from an earlier backup before
the revival, and the refused ID commits.

**Cause.** Two merged stores were a majority, which would have known an `ABANDON`. A restored store has forgotten its vote.

**Fix.** A register lists the owners that have accepted its ballot, and merges unite those sets. Without evidence from a record, the revival needs a quorum in that set.
Counting only stores that are no copies was rejected: `--keep-invites` marks every store as a copy, whatever its age.

**Cost.** About 10 bytes in each register. After a move, a commit whose every announcement was lost now also expires if an acceptor is missing,
or if a handoff or a recovery had begun to replace its accepts. An abort that is only accepted always expires, so its register needs no set.
With a set there too, more writes were refused in `resolvesIdsAndWritesLockedRecordsDuringBacklog`; one seed was run, so that may be chance.

**What remains.** An accept of an earlier release has no such set, and a merged majority still adopts it unless a record owner has the `ABANDON` cached.
So does a backup with a quorum of accepts that a break or a renunciation has overturned since.

**Test.** `RevivedAcceptScenarioTest#expiresAbortedIdBesideStoresFromEarlierBackup`.
