# A stale expected version was reported as a broken guard

Found by independent, model-run tests of the clients and of the commit protocol.

**Symptom.** A refund that was computed from a stale read was refused as `guard`, which is final, so
the TypeScript client did not rerun it. `expect(key, Long.MAX_VALUE)` was refused as `version_exhausted`.

**Cause.** The coordinator reported a guard from the records that it happened to have, which need not
include the keys with expected versions.

**Fix.** A guard is reported only from records that include every expected key. Otherwise the
coordinator reads one snapshot of all of them, in which a mismatch comes first.

**Cost.** One more snapshot for a guard refusal of a request with such keys. Not measured.

**Tests.** `RefusalKindScenarioTest`: `staleVersionOutranksBrokenGuard` and `highestExpectedVersionIsMismatch`.
