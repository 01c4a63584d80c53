# A slow function starves on a key with guarded updates

Open. Two leads from an independent, model-run test of the commit protocol, both reproduced in the simulator.

**Symptom.** A function reads a key that gets 3 credits a second, computes, and writes another key. It reruns until its timeout of 20 s and is
refused. Nothing is lost or answered wrongly. The [changelog](../CHANGELOG.md) says that a read-and-write does not starve against guarded updates, and the
[Java API](../docs/java-api.md#snapshots-of-busy-records) that a member's function gets a turn of up to 4 s. Four consecutive calls on 3 simulated nodes gave:

| Invite | Delay | Computation | Commits | Refusal |
|---|---|---|---|---|
| Full | 3 to 10 ms | 0.5 s, 1 s | 4 each | |
| Full | 3 to 10 ms | 1.5 s, 3 s | 0 | `UNAVAILABLE` |
| Full | 100 to 300 ms | 1 s | 4 | |
| Full | 100 to 300 ms | 3 s | 0 | `UNAVAILABLE` or `CONFLICT` |
| Member | 3 to 10 ms | 0 s, 0.5 s | 4 each | |
| Member | 3 to 10 ms | 1 s | 1 | `CONFLICT` |
| Member | 3 to 10 ms | 3 s | 0 | `CONFLICT` |
| Member | 100 to 300 ms | 1.5 s | 4, each after 16 s | |
| Member | 100 to 300 ms | 3 s | 0 | `UNAVAILABLE` or `CONFLICT` |

**Cause with a full invite,** by the code. `Attempt.finishRead` releases the read locks after `getMaxWaitMillis`, which is 1.2 s on a LAN. A credit then changes the
record, so the function reruns, under the same limit.

**Cause for a member on a LAN,** by the code. The [barrier](bug-member-read-and-write-starves.md) starts at 8 round trips and doubles once for each rerun
(`ReadBarrier.createLease`), and the rerun does not wait for its start. The barriers that are too short or too late use up the member's quota. Beyond it,
`MemberBarriers` covers only a key that has a pending lock when the request arrives, which is rare on a LAN. The member's wide-area refusals came after one execution, and are not diagnosed.

**Design for a fix.** Not implemented.

1. After an `IDLE` failure that led to a rerun, the call gives its next attempt twice the measured time of the function as its limit, up to 4 s, as for a barrier.
   It sends progress messages meanwhile, so that owners recover only a vanished coordinator. A call whose function exceeds that is refused as `CONFLICT`, with the key.
2. A member's call sizes its first barrier from the measured time of its function, and starts the rerun when the barrier starts. Beyond the quota, a key
   that was written in the last period counts as busy, as one with a pending lock does.

Both affect progress only, since the commit validates its reads. Both delay the key's other writers by the time of the function.

**Way out.** Compute before the transaction, and keep the function short.

**Tests.** In `SlowFunctionScenarioTest`, `slowFunctionCommitsAmongCredits` and `slowMemberFunctionCommitsAmongCredits` are expected to fail. Each has a control with a short function.
