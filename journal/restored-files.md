# Telling a restore in place from a chown

A restore with `cp -a`, `tar` or `rsync --inplace` left the same file times as `chown -R`, so such a store was only [suspect](bugs/unwitnessed-rollback.md#a-restore-in-place).
If every owner of a configuration was restored, they all answered each other and resumed, which [deleted commits](bugs/fork-deletes-commits.md).

| Option | Verdict |
|---|---|
| A suspect store never resumes | Safe, but a full restart needs an operator wherever containers run `chown -R` at each start. Kept as the fallback |
| Replace a marker at each start and epoch, and record its inode | Misses a backup from the same epoch, and ext4 gives a deleted inode number to the next file |
| A marker that only a clean stop writes | Exact, but a `chown` after a power cut then needs an operator |
| **Rename one empty file after each batch, and record its birth time** | Chosen (`BatchFile`) |

A restore that deletes nothing leaves the later name behind. One that deletes it must create the earlier name, which gets a new birth time. A `chown` does neither.
Java 17 does not report that time on Linux, so the node calls `statx` through JNA. Where no time is available, every store that another program has changed counts as restored.
That includes macOS, where `utimes` can set it. A recognized store resumes no role. It rejoins through a handoff, or its status names `quorate recover`.

**Cost.** One rename and one directory sync for each batch. A script with a batch's system calls took 0.36 to 0.58 ms without that sync and 0.64 to 1.07 ms with it (medians of 3 runs, ext4 on a shared virtual disk).
Its effect on bookings was not measured. A tool that copies a running node now usually reports a vanished file.

**What is left.** The store is only suspect, as before, in one case. A backup of an earlier release has no record of the file, so a restore that deletes the file equals an
upgrade with a `chown`, which must start by itself. A power cut could also undo the renames back to a backup of the running node, until each was synced; no test cuts the power.
Windows has neither time. A volume snapshot restores the file with everything else.

**Tests.** `DataDirectoryTest.storeCountsAsRestoredAfterRestoreInPlace`, `RestoredFilesProcessTest.servesNothingAfterRestoreInPlaceOfEveryOwner`, and `CopyNeverResumes` in the model Restart.
The random runs no longer excuse anything after `PARTITIONED_RESTORE`.

## Six seeds that lost a commit at e081b48a

| Seed | The rollback before the resumption that forked | Now |
|---|---|---|
| 910163 | Volume snapshots of 4 nodes | Open |
| 910307 | Volume snapshots of 6 nodes; an earlier restore in place caused no fork | Open |
| 910604 | Files of 3 nodes restored in place | Recognized |
| 910726 | Volume snapshots of 3 nodes | Open |
| 910907 | Files of 9 nodes restored in place; earlier snapshots caused no fork | Recognized |
| 911675 | Volume snapshots of 6 nodes | Open |

In five of them the first to resume was the founder, `node-0`. The last column is about the kind of rollback, since later commits give these seeds other runs.
