# Functions on busy keys timed out after early delegation

Fixed, except as noted. Found by an independent, model-run test of [early delegation](../early-delegation.md) on 3 real nodes with wide-area delay.
Nothing was lost, but each call got a retryable refusal. Each row has a test in `BusyKeyScenarioTest` that failed without its fix.

| Symptom | Cause | Fix |
|---|---|---|
| A broken guard was not reported if the function had read a busy key, also with the full invite. | The failed vote ended the read locks. The snapshot that decides the guard then had the updates that had waited for them, so the function reran. | The rerun's commit locks the guarded key, and checks it under all locks. |
| A member's queued function or request was refused after 11 s, whatever its timeout. | The refusal at a step's limit of 12 s ended the call. | A read has the member's timeout while the member polls. A request is sent again. |
| A member with only `read` looped functions of 4 s, and another member's transfers were refused. | Each of its locks lasted for the function, which is longer than a writer keeps its first key while it waits for the second. | Locks that include a read-only key last 1 s. |
| A member's function that read over 1 MiB and a busy key starved. | It read a snapshot, with neither a lock nor a barrier. | For the rerun, the delegate locks the keys that were stale, and checks the others as voted keys. A rerun keeps its locks during the snapshot that decides a guard. |

**On real nodes,** in one run of each case: 12 of 12 guards were reported, 2 of 2 queued functions committed in 17 s, and 3 of 3 large functions in 8 to 11 s.
Among the reader's functions, 14 of 14 transfers committed in 0.9 to 5.9 s. Before early delegation, their median was under 1 s.

**Options not built.** Repeating a read step would lose its position in the queue. A limit of 1 s for every execution would starve a slow booking
that reads a busy read-only key, so a rerun keeps 5 s if its member has any writing right.

**What is left.**

- A member with only `read` [starves](slow-function-starves.md) on a busy key with a function of over 1 s.
- Among six such functions, a transfer with a timeout of 8 s can still be refused: one of 20 was, with 2 of 60 seeds, and none with 12 s.
  A delegate that released a rerun's locks at once, if the function had outlasted them before, was built. It cut the refusals in 200 seeds from 13 of 4,000 transfers to 3.
  It was dropped: first executions still hold the keys, and a function with one slow execution would lose its locks for the whole call.
  A new priority for a read-only member's call, after its function had outlasted its locks, was built too. A transfer was then refused with 1 of 400 seeds, and without it with 3 of 160.
  It was dropped, because those counts hardly differ and a refusal remains.
  `transfersWithShortTimeoutCommitAmongSlowFunctionsOfReadOnlyMember` is expected to fail.
- A member with a writing right can still hold a read-only key for 5 s at a time, in reruns.
- A repeated request starts at the end of the queue, and the delegate compares the queue's length with 12 s.
- A commit with both locked and voted reads was not added to `model/Delegation.tla`.
