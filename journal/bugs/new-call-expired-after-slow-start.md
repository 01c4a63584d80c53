# new-call-expired-after-slow-start

**Found by** an independent, model-run test of the fixes to transaction IDs.

**How it showed.** In a network that had imported an export, `quorate put` exited with expired if its first answer took
3 to 8 s.

**Cause.** The call had dated its own ID by the local clock, and [an import expires such an
ID](postdated-id-passes-import.md).

**Fix.** The first call under such a bound ID looks for an import before it sends any lock request. It is then refused
as `unavailable`, which is retryable. Turning a later expired into a refusal was rejected: the call may have committed
before the export.

**Cost.** One more round trip for an ID that was created before any node answered.

**Test.** `ImportExpiryScenarioTest.importExpiresIdThatLocalClockDatedAfterIt`.
