# A member's read-and-write starves on a busy key (open)

Found by an independent, model-run test of credentials.

**Symptom.** A member with `read,debit` on a key reads and debits it, while the key gets 2 credits a
second at delays of 100 to 300 ms. Every call is refused as `conflict` at its timeout. Nothing is lost or
answered wrongly.

**Cause.** A member may not lock a key on which it lacks `write`, so the whole function reads snapshots.
Each version is stale when the delegate checks it, and the rerun takes no lock either.

**No fix was tried.** The delegate would have to hold read locks while the member's function runs again.
That needs another step of delegation, and new limits on how long a member without `write` can block a
key's writers.

**Test.** `DelegationProgressScenarioTest.readAndDebitCommitsAmongCredits`, which is expected to fail.
