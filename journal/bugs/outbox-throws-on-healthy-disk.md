# outbox-throws-on-healthy-disk

**Found by** an independent, model-run test of the fixes to the Java client. No release had it in this form.

**How it showed.** A function that used up its timeout before its first read got "the disk did not answer within 0 ms" in
place of a refusal.

**Cause.** The fix of [outbox-blocks-calls](outbox-blocks-calls.md) gave the disk only what remained of the timeout.

**Fix.** The disk gets at least 2 s.

**Cost.** While the disk hangs, a call can exceed its timeout by that much, and `close` by twice that.

**Test.** `ConcurrentClientCallsTest.refusesFunctionThatUsesUpItsTimeoutBeforeOutboxStoresId`.
