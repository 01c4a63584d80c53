# A TypeScript watch yielded lower versions

**Fixed.** Found by an independent, model-run test of the clients.

**How it showed.** On a slow link, a watch yielded the versions 0, 5, 3, 4 and 5, after its client had committed version 5.

**Cause.** A stale event makes the watch read anew, and that read resets its lowest versions. They rose again only if the result differed from the delivered snapshot, so the next stale event passed.
The Java client raises them for every snapshot.

**Fix.** The TypeScript client does too.

**Test.** `forked-watch.test.ts`, "yields no stale event after a read that has returned the delivered state".
