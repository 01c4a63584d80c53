# An append passed a transaction that a later read could still miss

Found by an independent, model-run test of the commit protocol. **Fixed.**

**Symptom.** A appends to a ledger and adds to a busy counter. One thread commits B, an append to the ledger, and
then reads the counter. The ledger showed A before B, but the read lacked A: 10 of 10 trials on 10 node
processes, with delays of at most 300 ms and no other fault.

**Cause.** The confirmation that raised A's timestamp also marked its append as
[ready](../guarded-updates.md#appends-and-real-time), so B passed it. Until that confirmation reached the counter's
owners, they knew only the first round's timestamp, and a read between the two timestamps was ordered before A.
A provisional lock always raises the timestamp, but is not needed: the simulator shows the same cycle with an
ordinary `add` or a `put`, and with several appends, whose confirmation named their unordered records.
`Ordering.tla` missed it, because it has no reads; its invariant `ReadsIncludePassedAttempts` now covers them.

**Fix.** An attempt that has other changes besides its appends lets later appends pass only after a round in which
quorums of all its records have permitted its timestamp. Those locks are not provisional, and make every later
read start at or above that timestamp. The attempt does not raise its timestamp after that round; it abandons, and
the call tries again.

**Cost.** An append behind such an attempt waits one round trip longer if that attempt has raised its timestamp.
Not measured.

| Rejected | Why |
|---|---|
| No provisional locks for a transaction that appends | The test cases without pending adds fail too. |

**Tests.** `AppendOrderScenarioTest#readAfterAppendIncludesOtherWriteOfEarlierAppend`; all 5 cases failed before the fix.
`#attemptWithOtherWriteKeepsTimestampOfItsReadyAppend` checks that the timestamp stays. With the fix, 0 of 10 trials on
node processes showed the cycle.
