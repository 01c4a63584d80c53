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

Only a rollback that leaves [no evidence](#a-restore-in-place) remains: a volume snapshot, or a restore in place on Windows.

**Test.** `ResumptionScenarioTest.commitSurvivesRollbackOfOneVoterWhileOtherIsDown` is run 1, and is expected to fail.

## A restore that leaves evidence

Only the inode number of `store/` was compared, so every restore into that directory passed for a restart.

**Fix.** The store also records the modification time of `marker` and the inode number of `sequence`. It changes neither, and nor do a restart, a
recreated container on the same volume, `mv` or `chown -R`. A plain `cp` changes the first, and `rsync` the second. Such a node resumes no role, so it can neither lose
a commit in run 1 nor start a [fork](fork-deletes-commits.md). A store of an earlier release has no such record until its first start, and nor have its backups.

**Cost.** `touch store/marker`, and a forced rewrite with current data such as `rsync --ignore-times`, leave the same evidence and now count as a copy.
If a majority of a shard's owners was treated so, they need an adoption.

**Test.** `DataDirectoryTest.restoredStoreFailsUntilIdentityIsDurable`.

## A restore in place

`cp -a` over the files, `rsync --inplace`, and `tar` with a reused inode number passed those checks. They leave what `chown -R` leaves, which must not
need an operator, so that evidence had been ignored.

**Fix.** Such a store is *suspect*, and resumes only after a merge from every owner, as an adopted one does. In run 1, A waits for B. A write leaves the change
time of `sequence` equal to its modification time, and the file also holds that time; a difference of over 1 s in either is the evidence. The first
batch stores the suspicion with all earlier starts, before it overwrites the file.

| Choice | Reason |
|---|---|
| No flag in heartbeats, and no count of unsuspected stores | If they are a majority they resume by themselves, and the suspect rejoins through their handoff |
| The recorded time is the file's own, not the process's | The clock of a network file system may be ahead. It costs one more write and two `stat` calls for each batch, and no sync |
| It counts only if the log is not ahead of the file | `fdatasync` orders no times, so a power cut can keep the times of a write without its content |
| No check without Unix attributes | Java has no change time on Windows, which may also set the modification time when the file is closed |

**Cost.** After `chown -R` on a majority, one lost owner means a revival. Power cuts were simulated by editing the file; only ext4 was tested.

Most such restores are [now recognized](../restored-files.md), and resume nothing. A suspect store is what a `chown` leaves.

**Tests.** `SuspectStoreScenarioTest`, `RestoredFilesProcessTest`, `DataDirectoryTest`, and `VoteSurvivesFileRestore` in the model Restart.

**Open conditions.** One owner that stored a commit returns from an earlier volume snapshot, while all the others that stored it are down. The commit is lost. On Windows, so does a restore in place that deletes the later files and keeps the times.
