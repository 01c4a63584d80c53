# Small appends with expected versions were always refused as overloaded

**Narrowed** to nodes with small heaps. **Found by** an independent, model-run test, on 3 idle nodes. A transaction appended 2 bytes to each of 48 ledgers of 250 KB, and expected their versions.
It uploaded 12 MB, and was refused as `unavailable` and retryable, every time. For a member, 14 ledgers were enough.

**Cause.** An append whose version is checked becomes a put of the whole value, which no limit counted. An owner charges the old and the new value
against its 20 MiB for large locks, and the new one against a member's 3 MiB.

**Fix.** `CheckedAppends` counts those values. Above 8 MiB the call is refused before any upload, as `guard` with the kind `VALUE_TOO_LARGE`,
and the detail names both numbers. It is a guard, because the sizes depend on the records. Above 1 MiB a member delegates, so its quota of locks does not apply.

**Cost.** It is a new limit. Between 8 and about 10 MiB such a transaction used to commit, and a larger one could if its keys had different owners.

**What remains.** With `--nodes 8` and `-Xmx512m`, 14 such ledgers commit, and 20 are still always refused as `unavailable`; one run on 3 machines.
An owner's cache of uploaded values and a delegate's budget for reads are then 4 MiB each. By the code, both hold the 8 MiB from about 150 MiB of heap for each node.
Larger minimums would add 10 MiB to each node, whose buffers may already fill most of such a heap. A limit of 4 MiB for everybody would refuse transactions that commit today.
The fix to try is a reply that names the owner's capacity, so that the coordinator can refuse for good.

**Not built.** A lock that holds only the suffix and the expected version would need no limit. An owner that lacks that version could not apply it,
so it would no longer be the self-contained write that a commit's conditions require.

**Tests.** `CheckedAppendScenarioTest`, and the expected failure `SiblingProcessTest#commitsCheckedAppendsWithinLimitOnSmallHeap`.
