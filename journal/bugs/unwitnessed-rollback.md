# A rollback that no co-owner had witnessed lost a commit

Open in part. Known from the design in two forms, both reproduced in the simulator.

## A vote on its way

**Symptom.** A granted a lock, was rolled back, and resumed with C after merging from both co-owners. A and C committed a rival.
The first request then reached B, whose grant made a quorum with A's lost one. Both transactions committed, with
one disk rolled back and every node reachable.

**Cause.** The merge finds the votes cast so far, but a resumption keeps the epoch, so later votes combined with earlier ones.

**Fix.** An owner starts a new *term* when it serves such a merge, and when it resumes. Heartbeats spread the highest term, and a
quorum of votes, or of promises or accepts of successors, must have one term. Terms follow the network time, because they are not stored.

**Cost.** 7 bytes in each reply until the next handoff. Quorums can wait for one heartbeat after a resumption. Not measured.

**Rejected.** Letting a resumed role only choose its successor. B would keep voting in the old epoch until it was sealed.

**Test.** `ResumptionScenarioTest.voteFromBeforeRollbackFormsNoQuorumWithLaterOne`, and the model Term.

## Every other voter is silent

No fix can cover this. Take owners A, B and C.

1. C is down, and A and B commit. B fails, A is restored to an image from before the commit, and A and C start.
2. C is down. Before any commit, B fails and A loses power. A and C start.

In run 2 only B is lost, and the [guarantees](../../docs/guarantees.md) promise service without an operator, so A and C must serve.
A snapshot of the block device gives them the same disks, file metadata and messages in run 1, where that loses the commit.
Run 1 needs every voter of the commit to be rolled back or silent at once, which is a majority of the current owners. B need not be
lost, only silent for the wait; if one voter answers within it, the merge restores the commit.

A wait for every owner would close the case. Any power cut that costs one disk would then be an outage, and so would
one restart while one of three owners is down. The operator's only answer would be to adopt the stores, which is run 1 again.

Files that `cp -a` writes over the existing ones have the metadata that `chown -R` leaves, which must not count as a copy.

**Test.** `ResumptionScenarioTest.commitSurvivesRollbackOfOneVoterWhileOtherIsDown` is run 1, and is expected to fail.

## A restore that leaves evidence

Only the inode number of `store/` was compared, so every restore into that directory passed for a restart.

**Fix.** The store also records the modification time of `marker` and the inode number of `sequence`. It changes neither, and nor do a restart, a
recreated container on the same volume, `mv` or `chown -R`. A plain `cp` changes the first, and `rsync` the second. Such a node resumes no role, so it can neither lose
a commit in run 1 nor start a [fork](fork-deletes-commits.md). A store of an earlier release has no such record until its first start, and nor have its backups.

**Cost.** `touch store/marker`, and a forced rewrite with current data such as `rsync --ignore-times`, leave the same evidence and now count as a copy.
If a majority of a shard's owners was treated so, they need an adoption.

**Not covered.** Volume snapshots, `cp -a` over the files, `rsync -a --inplace`, and a restore that keeps modification times if the file system reuses the deleted file's inode.

**Test.** `DataDirectoryTest.restoredStoreFailsUntilIdentityIsDurable`.
