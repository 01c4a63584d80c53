# A Java import deleted keys outside its export's prefix

Found by an independent, model-run test of backups and imports.

**Symptom.** A program copied the changes under `item/` with `importRecords`. The target lost its own `deposit/ada`, which the source had deleted.

**Cause.** An increment lists the hashed deletions of all keys, and only the command filtered them. The rule for repeated keys was also the command's
alone: by default Java kept the first record of a key, and the command the last.

**Fix.** Both rules are in the library's `ImportSelection`, which the command calls too. A record belongs to an export by its index and the summaries' record counts.
A key outside its export's prefix is bad input, and so is a wrong count if the prefixes differ.

**Cost.** `importRecords` reads its whole input before it writes, into a temporary file above 4 MiB, and holds the hash of each key. The command parses its file once more. Not measured.

**Limit.** Entries carry no prefix, so a caller that passes no `ExportSummary` imports all their deletions.

**Tests.** In `ImportExportTest`: `appliesEachDeletionOnlyUnderPrefixOfItsExport`, `incrementOfPrefixReplacesOnlyItsLinesOfFullExport` and `writesNothingIfRecordsDoNotMatchTheirExports`.
