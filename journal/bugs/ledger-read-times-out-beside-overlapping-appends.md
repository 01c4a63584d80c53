# A read of one ledger timed out beside overlapping appends

Found by an independent, model-run test of the fixes to appends. **Fixed,** wherever the appends get a [floor round](../append-floor.md).

**Symptom.** On 3 nodes with 50 to 300 ms of delay, transactions each appended to 5 of 60 ledgers, and all committed. At 12 a
second, 4 of 50 reads of one ledger timed out after 20 s, and at 24 a second 20 of 25.

**Cause.** An append in a chain held its lock for about 3.5 s, until its floor round. A read waited for those locks, and its
validation then found newer ones. The key had too few locks to count as busy, so the barrier came after three such retries, and
the 4 s for which it defers writers hardly outlasted one lock.

**Fix.**

- The floor round starts after 1 s in place of 2.5 s.
- An owner reports a key as busy to readers if a pending append on it waits for an earlier one.
- A timer sends the barrier before its period starts. It had left only with a retry, which could be seconds later.

Simulated, 3 nodes, 24 transactions a second, 25 reads, one run each:

| | Timeouts | Read p50, s | Append p50, s |
|---|---|---|---|
| Before | 11 | 19.9 | 3.7 |
| The earlier floor round alone | 0; as a member 2 | 12.7 | 2.2 |
| An immediate barrier after 2 s, alone | 0; as a member 14 | 8.2 | 3.7 |
| **The fix** | 0; as a member 0 | 8.1 | 2.2 |

**Cost.** More appends have a floor round: 480 of 540 in place of 417, at 12 a second. The slowest of the member's 25 overlapping
reads took almost its whole timeout.

**Test.** `ConcurrentAppendScenarioTest.readsOneLedgerBesideAppendsToOverlappingGroups`.
