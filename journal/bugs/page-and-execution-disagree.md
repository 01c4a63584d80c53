# A page and an execution order two commits differently

**Open.** Found by a random run, as `history_snapshot_cycle`, in 1 of 120 seeds.

**How it shows.** Two transactions share no key. A page has only the one that ended later, and an execution of a function has read only the one that ended earlier.
That execution does not commit. Each result is permitted by itself, but no serial order explains both.

**Cause.** A page orders commits by timestamp, and has no validation round. An execution that reads a version above its read bound is validated instead, which orders it by real time.
The later transaction was queued behind the execution's lock, so its grant, and with it its timestamp, was below the other commit's.
Staged and conditional commits choose their timestamps alike, and both show it.

**Fixes to try.** Validate a page that has waited for a lock, like a snapshot; the cycle needs such a wait.

**Test.** `PageOrderScenarioTest#pageAndExecutionSeeUnrelatedCommitsInOneOrder` is expected to fail.
