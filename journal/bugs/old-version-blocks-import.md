# A version of release 0.1.0 made an export unusable

Found by reading; [export-above-import-limit](export-above-import-limit.md) listed it as a cost.

**Symptom.** Release 0.1.0 let a write ask for a version above 2^62 + 2^61 + 1. One such record made `import` reject the whole export.

**Cause.** The limit for new input also applied to exports.

**Fix.** The import gives such a record the highest version. A line outside an export is still bad input.
The first version accepted one in Java, as a model-run tester found (`java-import-accepts-version-above-limit`).

**Cost.** That record's version is lower in the new network. No commit can follow it in either.

**Test.** `ImportExportTest#importsVersionThatOnlyFirstReleasePermitted` and `rejectsVersionAboveLimitWithoutExport`.
