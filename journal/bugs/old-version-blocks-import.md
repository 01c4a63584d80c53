# A version that 0.1.0 has set above the limit blocks an import

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** `import` rejects a whole export if one record has a version above `Limits.MAX_IMPORTED_VERSION`.

**Cause.** Release 0.1.0 permitted such versions, and [the limit](export-above-import-limit.md) applies to every line.

**Fix to try.** Import such a record as it is, where writes to it are refused as `VERSION_EXHAUSTED`.

**Test.** `ImportExportTest#importsVersionThatOnlyFirstReleasePermitted` is expected to fail.
