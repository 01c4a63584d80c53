# An export could not be imported

Found by an independent, model-run test of the operator's tools.

**Symptom.** After one commit on a record imported at version 2^62, `import` rejected every export of
the store.

**Cause.** An import accepted versions up to 2^62, and commits went 2^61 + 1 higher.

**Fix.** The two limits are one, the higher. Lowering the limit of commits would have frozen records
that released versions have imported.

**Cost.** A write may now ask for a version that few or no commits can follow. For a record that release
0.1.0 has set above the limit, see [old-version-blocks-import](old-version-blocks-import.md).

**Test.** `ImportExportTest#importsExportOfRecordThatCommitsHaveRaisedAboveItsImportedVersion`.
