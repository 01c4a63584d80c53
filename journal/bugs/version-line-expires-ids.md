# An import that wrote nothing expired every later UUID

Found by an independent, model-run test of the operator's tools.

**Symptom.** After the import of one unchanged line with a version, new UUIDs from a library were expired.

**Cause.** The import left its mark as soon as it read a version.

**Fix.** It does so just before it first writes such a line. A handwritten line that it does write still
counts, because a selection from an export has the same form and may hold a transaction's effect. The
manual says to omit the version.

**Test.** `ImportExportTest#expiresIdsOnlyOnceItWritesLineWithVersion`.
