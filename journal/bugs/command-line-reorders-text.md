# command-line-reorders-text

**Found by** an independent, model-run test of the status page, whose fix led to the same mistake here.

**How it showed.** By reading: text output passed U+202E on, so a terminal could show the value `0001` as `1000`.

**Cause.** Only the C0 and C1 control characters were escaped.

**Fix.** The bidirectional embeddings, overrides and isolates are escaped too.

**Cost.** None.

**Test.** `UsageTest.escapesTerminalControlCharacters`.
