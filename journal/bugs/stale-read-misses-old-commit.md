# A stale read missed a commit older than its bound

**Found by** an independent, model-run test on real processes.

**How it showed.** `get --max-staleness 6s` returned the old version 13 s after a commit whose timestamp was ahead of the
network time, and whose outcome the owners had learned late.

**Cause.** An owner removes a lock before it installs the version. If the key's history had expired meanwhile, the version
counted as a write that had just arrived.

**Fix.** A version that starts a key's history has no known arrival time, and counts as old.

**Cost.** An owner that has missed the lock rejects stale reads below that version, which the other owners answer.

**Test.** `StaleReadScenarioTest.includesOldCommitThatOwnersApplyAfterTheirHistoryHasExpired`.
