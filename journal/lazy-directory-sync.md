# A lazy directory sync

**1776f658 has this work, and a later commit removes it.** It had to hide no restore that was detected before, and it hides one if the clock is set back; see "Cost".
No evidence but the file's times can tell that restore from a power cut. Accepting only times within the busy period would narrow the case, and not close it.

## Problem

Each batch cost three syncs: the log, `sequence`, and the directory after the rename of the [batch file](restored-files.md).
On a journaled file system only the third commits the journal, which all nodes of a machine share.

A script made the system calls of a batch of 2 kB every 16 ms, in 12 processes on one journaled ext4 (a loop device, one run each):

| Syncs | Median; p99, ms | Written for a batch, kB | Cache flushes |
|---|---|---|---|
| Log, `sequence`, directory | 6.1; 10.6 | 28.3 | 2.11 |
| Log, directory | 4.0; 7.5 | 22.0 | 1.44 |
| Log, `sequence`; the directory once a second | 2.5; 6.3 | 10.8 | 1.33 |

## Every lazy sync changes some result

If a rename is not synced, a power cut can leave the name that a backup of the running node has seen. A restore of that backup
then leaves the same files and times as a power cut at the time of the backup, followed by `chown -R`. A restore overwrites all
data, so only synced metadata can tell the two apart.

| Option | Verdict |
|---|---|
| Sync once a second | Misses the restore of a backup from the last second, which was detected |
| The name as the only second write, and `sequence` unsynced | Changes no result, but keeps the journal commit, and Windows cannot sync a directory |
| Trust the name after a kill, by the boot ID | Misses a restore after a volume has lost its cache without a reboot |
| **A synced mark for the whole busy period** | Built. With a correct clock it misses no restore, and it counts a `chown` after a crash under load as one |

## Design

After about 130 batches at over 10 a second, the store renames the file to `batch-N-busy` and syncs the directory. It syncs no further rename
until the period ends: at a gap of 250 ms, a checkpoint, a close or the next start. A checkpoint follows within 10 s of any write, so no timer is needed.

A store that starts with such a name counts as restored if another program has changed `sequence`. That check now ignores whether the log is ahead, because
a backup of a running node can be in that state. It may do so since consecutive writes of a busy store have nearly the same time. For the same reason
`sequence` is written once for such a batch, with the previous write's time, in place of twice.

**Cost.** If a majority of a shard's owners crashes under load, and each then gets a `chown -R`, the shard needs `quorate recover`.
The check also relies on the clock: it misses a restore that sets no times, after a power cut that has set the clock back to before the backup.

**Gain.** As different nodes of one network of 14 under C1, on an ext4 without a journal: 187 to 195 ms/s against 202 and 203, or **6%**. The log's thread took 37 against 47.
The bytes that `/proc` counts for the process did not change, since they exclude the directory's blocks.

On one journaled ext4, 14 nodes wrote 441 kB to the device for a booking of `standard`, with 14.5 cache flushes. At fff348e9 they wrote 679 kB, with 23.5.
That is one run of 40 s each, at f2a3435e, and includes the staged commit.

**Wrong guess:** that a modification time before the recorded one also shows a change. `fdatasync` does not write the times, so a power cut leaves old ones.

**Tests.** `DataDirectoryTest.recognizesRestoreAfterPowerCutHasUndoneRenamesOfBusyStore` and `BatchFileTest`. They undo the renames by hand.

Three images of a loop device under 7 paused nodes stood in for power cuts, with 15 busy stores among the 21. None then counted as restored or suspect, nor did any after a kill.
All 21 counted as restored after `cp -a` of a backup from 0.4 s earlier. The log's growth had committed a later name by then, so only the tests reach the case of equal names.
