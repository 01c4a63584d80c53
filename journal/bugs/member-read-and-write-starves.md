# A member's read-and-write starved on a busy key

Found by an independent, model-run test of credentials. **Fixed** for a short function; a
[slow one still starves](slow-function-starves.md).

[Early delegation](../early-delegation.md) has since replaced the barrier of this fix.

**Symptom.** A member with `read,debit` on a key reads and debits it, while the key gets 2 credits a
second at delays of 100 to 300 ms. Every call was refused as `conflict` at its timeout. Nothing was lost or
answered wrongly.

**Cause.** A member may not lock a key on which it lacks `write`, so the whole function reads snapshots.
Each version was stale when the delegate checked it, and nothing held the writers back during the rerun.

**Fix.** The call has one periodic barrier on the keys that it reads. A stale version requests it, as does a read that
keeps repeating, and it lasts until the call ends. It names the creation time of the member's ID, which the delegate's ID shares.
An attempt with that time passes the barriers of all such calls, and still waits for those of plain readers. The delegate checks
the versions as before, so the barrier affects progress only, and the [member's quota](member-watch-starves-on-busy-key.md) is unchanged.

**Cost.** Such a call waits for up to 9 s for its period, and delays the key's other writers by up to 4 s.

**A later fix.** Of two members that shared a lease, the loser's rerun outlasted it, and its read asked for the next one only after three retries.
It missed that period and timed out. Such a read now asks at its first retry.

**What is left.** The reads, the function and the delegate's first round have to fit in those 4 s. Members that read the same key take
turns in no fixed order.

| Rejected on paper | Why |
|---|---|
| The delegate holds read locks while the function runs | It needs another step of delegation, and a new limit on how long a member without `write` can block a key. |

**Tests.** `MemberContentionScenarioTest`, and `DelegationProgressScenarioTest.readAndDebitCommitsAmongCredits`.
