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
| That, with the clock modulo the gap added to the second term | Chosen. |

The clock counts microseconds since 2026, which no record's version outruns. It only ever adds to a floor that is safe for all known versions.

**What remains.** Versions that no survivor knows can be ahead of the clock: after two revivals within about 19 days, after an import of such versions, or on a wrong clock.
They then fall, and repeat only if two floors land within a record's version count of each other. The survivors cannot tell this from a first restore.
`restoreOfBackupFromBeforeTwoRevivalsRaisesVersions` is the expected failure. The clock term is not modelled.
