# A restored chain kept the value of its base

Found by an independent, model-run test of backups and imports.

**Symptom.** Versions were modification times in microseconds. After `init --restore` of an upgraded network, an increment's line that was 30 days later than the base's was skipped as older.

**Cause.** An import added the floor to a version below it, and took any other for one that already includes it. The floor was only 6 to 19 days of microseconds above the base.

**Fix.** An export of this network without partitions precedes the restore that added them, so all its versions get the floor.
Other lines do not tell which side of a floor they are from. A floor therefore leaves room for an imported version that is ahead of the clock to double.

**Cost.** Such versions triple at a restore or a first revival, where they doubled.

**A wrong first version.** It added the current floor to every such line, and a model-run tester showed that an old line then replaced a later commit (`old-high-version-overwrites-later-commit`).
A revival keeps versions from 2^60, and 0.3.0 had imported those above the floor unchanged. The line now gets the restore's floor and rises as a stored version would. It stays unchanged from 2^60,
or if the stored version is at most 2^32 above it. `lineThatEarlierImportHasNotRaisedReplacesNoLaterCommit` and `lineFromBeforeRestoreRisesAsItsRecordInRevival` test that.

| Rejected on paper | Why |
|---|---|
| Add the floor to every line that is not from this network's later export | A selection from that export, or its copy through another network, would replace later commits. |
| Take the reading that is nearer to the stored version | On a floor of one year, a line that is 6 to 12 months older than the record would replace it. |
| Add the floor to all lines of an export from before a revival | A shard that was created empty has a floor below times in microseconds. The source's later lines would then be skipped, which now apply. |
| Double every version's room | A floor ahead of the clock lets a second restore of one backup [lower versions](restore-lowers-versions.md). |

**Left.** A source whose versions pass the floor F between two imports still has its later line skipped and named; one import of both lines applies it. That includes a chain into a shard that a revival created empty. For a line outside an export, two histories are equal.
In both, a key was imported with version 1 and then with F − 1, so it is stored at 2F − 1. The line F + 1 is the source's next one and must apply, or it is from an export between the two imports and must not.
The same holds for a line in another network's export: that network is the source in one history, and has imported this network's export in the other.

**An attempt that failed.** A floor in each line of an export would be 0 in both histories, because that network has none. The importer's half was built: every line of such an export got the floor.
A record's copy through the other network then replaced two later commits (`RestoreTest#copyThroughAnotherNetworkReplacesNoLaterCommit`). The skip stays, as the refusal that both histories permit; it names the key.

**Tests.** `RestoreTest#incrementAboveFloorReplacesRecordOfItsBase` and `laterLineOutsideExportReplacesRestoredRecord`, and `VersionFloorsTest#revivalKeepsOrderOfImportedVersionsAheadOfClock`.
`RestoreTest#lineAboveFloorOutsideExportReplacesRestoredRecord` is expected to fail.
