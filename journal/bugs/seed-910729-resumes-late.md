# Seed 910729 committed nothing for 30 s after its faults

**Diagnosed, and not reproduced at a later commit.** Found by 2,000 new random seeds at e081b48a.

**How it showed.** `simulate --seed 910729` at e081b48a commits nothing for 30 s after its faults have ended, at second 27.1. Its links take 50 to 300 ms.

**Cause.** Three delays add up in its trace at e081b48a.

| Seconds | Event |
|---|---|
| 19.7 to 25.5 | Of 7 owners, one is removed, and two lose their stores while a successor is elected. Three accept it. The fourth intact owner restarts |
| 26.0 to 36.5 | That owner has merged the others after 1.5 s, and then [waits 10.5 s](../../docs/protocol/restart.md) for the removed one |
| 36.5 to 45.1 | The accepted successor names three ended incarnations, so it [has to resume too](interrupted-handoff-resumes-twice.md) |
| 46.1 to 47.4 | The check's first call proposes its 16 writes, and times out during the handoff that replaces the removed owner |
| 49.0 to 55.5 | A recovery has to deliver those writes. The four owners that had them answer none for 4 s, while they acknowledge them to the client. Three recoveries then preempt each other |
| 58.5 | The second call, which has waited for those locks, commits |

**State.** The first two delays are unchanged, and within the bound. The third needs a proposal that carries its writes, which [only an earlier release stores](../conditional-writes.md).
Why those owners answered so late was not traced to a line.

| Time from the last fault to a commit, with that order forced | e081b48a | With conditional writes |
|---|---|---|
| Links of 50 to 300 ms, 52 runs | 19 to 22 s | 19 to 24 s |
| The same after a call that leaves its proposal, 20 runs | 22 to 24 s | 22 to 25 s |
| The same with links of 300 ms, 20 runs | 27 to 28 s | 28 s |

**Test.** `InterruptedHandoffScenarioTest#resumesWithinBoundIfOwnersLoseDisksDuringElection` forces the first two delays and leaves an orphan.
No scenario reproduced the slow recovery, even at e081b48a, so no test shows that it is gone.
