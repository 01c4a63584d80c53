# member-outcome-exceeds-timeout

**Found by** an independent, model-run test of the Java client.

**How it showed.** Without a quorum, a member that asked for an ID that it had not created waited for twice its
timeout, and `resolveOutcomeAsync` blocked its caller.

**Cause.** The check of the ID had a timeout of its own, and ran on the calling thread.

**Fix.** Both steps share one deadline, and the asynchronous call runs them in the background.

**Cost.** `ForbiddenException` now fails the future, and is not thrown.

**Test.** `UnreachableNetworkTest.startsResolutionOfForeignIdWithoutBlockingMember`.
