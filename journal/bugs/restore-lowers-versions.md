# A second restore of one backup repeated versions (narrowed)

Found by a model-run tester on real processes, with floors that were multiples of 2^40.

1. Restore a backup, revive, commit, restore it again and revive. Both revivals chose 2^40, so a version got a second value and a stale expected version committed.
2. Import the export of a revived network into a new one, whose floor is 0. A later `--create-empty` chose a floor at those versions, and they repeated.
3. An ordinary revival there raised stored versions by their distance from 0, and imported ones by their remainder modulo 2^40. `import --overwrite-older` then skipped newer records.

**Fix for 3.** The route lists its last 16 floors, and one function raises stored and imported versions.

**Fix for 1 and 2.** The second revival has the same stores and messages as the first, so only a clock or a random number can separate them.

| Floor | Verdict |
|---|---|
| Random | Versions do not repeat, but fall in half of the cases. |
| A multiple of 2^40 for each minute | Passes 2^53, which JavaScript and `jq` round, after 6 days. |
| The larger of the clock and the known versions plus a gap | Repeats if the backup's versions are ahead of the clock. |
| That, with the clock modulo the gap added to the second term | A second revival within 13 days put versions up to 19 days ahead of correct clocks. Kept for a first revival, and for a clock that is behind a known version or commit. |
| A gap below the duration of a revival | About a million versions, which a lost chain can exceed on one record. It would protect no revival on a slow clock. |
| The clock alone | Chosen for all other revivals. |

The clock counts microseconds since 2026, which no record's commits outrun. With correct clocks each floor is therefore the clock, and passes every earlier version in any order of restores.
`model/VersionFloors.tla` has the clock term and the gap. Its bounds exclude the cases below.

## A lost owner of a revival

The owner chose its floor after its sources had last heard from it. A second revival therefore added 3 × 2^39 for each lost owner, which put versions 19 days ahead of correct clocks,
so the restore of an older backup lowered them. That was listed as a trade-off, but the floor can be known: the owner now chooses it after the merge, and each source stores it in its
fence before it answers `VERIFY`. The count of unknown floors and a second scan of the records are deleted.

The floor is now the clock at the merge, not at the opening. It ignores the writes that the closed shard takes; one above it keeps its version.
Tests: `secondRevivalOnSlowClockPassesFloorOfLostOwner` and `restoreAfterRepeatedRevivalRaisesVersions`.

## What remains

Versions fall in these cases, and repeat only if two floors land within a record's version count of each other.
In each pair the last revival has the same stores, messages and clock reading, so it chooses the same floor F.

1. **A wrong clock.** A backup is first restored at time T. Or it was restored at T and committed F + 2, and is restored again on a clock that is set back to T.
2. **An import.** A backup is restored, and nothing followed it. Or an import of a version above F followed it, which only lost owners had.

The other cases are trade-offs: the floor that one execution needs lowers versions in the other.

3. **A clock that is set back to just after a revival.** Stores of a revival at T are revived at T + 20 s, and an older backup at T + 40 s, so F must stay below that clock.
   Or one record has had 40 million commits that the stores lack, and the clock is set back to T + 20 s, so F must exceed it. The gap served the second. The first, with correct clocks, is served now.
4. **A high version.** A record keeps its distance d from the floor, so it leads the clock for d µs after a revival: 1 s for a million commits, a year for an import from a revived network.
   The shard now stays closed for that time if it is at most 50 s (`restoreOfOlderBackupRaisesVersionOfRecordWithManyCommits`). A longer wait would be a certain outage against a second loss within it,
   and an imported d has no useful bound. Beyond 50 million, a revival within d µs adds the gap, and a backup without that record is case 2.
   Giving every record the version floor + 1 would too, but `import --overwrite-older` could then not tell which set-aside records are newer, and those are the only copy of the lost commits.

`secondRestoreOnSlowClockRaisesVersions` is the expected failure. The revival cannot refuse these cases, because each equals a first restore with correct clocks.

**A client that has seen the earlier revival** does have evidence. It followed any rival once its own route was silent, and now follows one only to a higher floor
(`runningClientReadsNoLowerVersionAfterRestoreOnSlowClock`). Otherwise its calls are unavailable until it restarts without its `routes-*` file. That also holds for a gateway.
It does not cover a new client, or versions that were far above their floor.

**Open conditions.** A revival uses the clock to choose versions above the lost ones. Versions can fall if the clocks of both the new owner and the operator are wrong at one of two revivals. They can also fall if they were ahead of the clock, which happens after an import of such versions or of [lines without their floors](create-empty-with-older-export-lowers-versions.md), or after a revival of records with over 50 million commits (for 1 s for each million).
