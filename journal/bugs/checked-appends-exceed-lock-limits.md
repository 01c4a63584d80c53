# Small appends with expected versions were always refused as overloaded

**Narrowed** to nodes with small heaps. **Found by** an independent, model-run test, on 3 idle nodes. A transaction appended 2 bytes to each of 48 ledgers of 250 KB, and expected their versions.
It uploaded 12 MB, and was refused as `unavailable` and retryable, every time. For a member, 14 ledgers were enough.

**Cause.** An append whose version is checked becomes a put of the whole value, which no limit counted. An owner charges the old and the new value
against its 20 MiB for large locks, and the new one against a member's 3 MiB.

**Fix.** `CheckedAppends` counts those values. One attempt may now [exceed the limit on locks](sibling-heap-refuses-large-reads.md). Above 12 MiB the call is refused before any upload, as `guard` with the kind `VALUE_TOO_LARGE`,
and the detail names both numbers. It is a guard, because the sizes depend on the records. Above 1 MiB a member delegates, so its quota of locks does not apply.

**Cost.** It is a new limit. One set of owners never took more than about 10 MiB, but a larger transaction could commit if its keys had different owners.

**Failed attempt.** With no limit, 64 full records evicted their own values from the owners' 16 MiB cache. With a larger cache, a member's still failed,
because the attempt's own locks backlogged the store before its receipt. The first test missed both, because its ledgers were equal and were cached once.

**What remains.** With `--nodes 8` and `-Xmx512m`, 14 such ledgers commit, and 20 are still always refused as `unavailable`; one run on 3 machines.
A member's refusal names the delegate's budget for reads, which is then 4 MiB. So is an owner's cache of uploaded values. That run's ledgers were equal, so a third limit refused the administrator,
probably the store's backlog. The smallest heap that takes all 12 MiB was not measured.
Larger minimums would add at least 16 MiB to each node, whose buffers may already fill most of such a heap. A limit of 4 MiB for everybody would refuse transactions that commit today.
A cache of 13 MiB alone was built: one node with `-Xmx64m` then refused 8 MB of such appends as overloaded.
The fix to try is a reply that names the owner's capacity, so that the coordinator can refuse for good.

**Not built.** A lock that holds only the suffix and the expected version would need no limit. An owner that lacks that version could not apply it,
so it would no longer be the self-contained write that a commit's conditions require.

**Tests.** `CheckedAppendScenarioTest`, and the expected failure `SiblingProcessTest#commitsCheckedAppendsWithinLimitOnSmallHeap`.
