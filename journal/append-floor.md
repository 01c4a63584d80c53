# Cutting a chain of appends with a floor

An append [waits for every earlier one](guarded-updates.md#appends-and-real-time), also through other records, so that no
transaction that starts after its commit can be ordered before it. That knowledge passes along a chain at one link for
each round trip. At 15 transactions a second on 5 of 100 ledgers, the chain grows faster. Without clocks, only something
that the whole chain shares can shorten that path.

## First design: every owner

A waiting coordinator raised the read marks of every owner of every shard to its timestamp. A quorum did not suffice, because an earlier append could complete
its own quorum at the other owners. So there was no floor while one node was down, or beyond a few hundred nodes. Commit 604dcfdf has it.

## Decision: one register that the passed append checks

The floor is one timestamp, which the owners of a reserved key store. An attempt that follows a waiting append takes four steps.

1. It probes the floor. If that fails, it waits as before, so the floor's shard stops no transaction that would commit without it.
2. It announces a check in its locks.
3. It checks that a quorum has the floor below its timestamp, once its direct predecessors are ready or have announced too. If not, it retries.
4. It raises the floor to its timestamp, 1.5 s after that time, and commits.

Every predecessor that still commits has checked before step 4 ended. By then it had all its locks, and so had the ready appends before it.
The lag affects progress only: it is the time that the other attempts have for their checks. Owners enforce it, so a member can fail no check that is in time.

Backups could commit an attempt without its check, and a proposal cannot be withdrawn, because recovery may adopt a minority's accept.
An attempt with several voted appends therefore has no backups, which costs it one message delay.

Simulated, 50 to 300 ms, 1% loss, 45 s, one seed. Appends, p50 / p99 in seconds. Each column adds to the previous one.

| Nodes, rate, ledgers | Every owner | Register, lag 2.5 s | Owners resend changed votes; lag 2 s | **Lag 1.5 s** |
|---|---|---|---|---|
| 7, 1/s, 2 of 200 | 0.73 / 0.86 | 0.72 / 0.89 | 0.72 / 0.89 | 0.72 / 0.89 |
| 7, 4/s, 2 of 20 | 0.73 / 1.07 | 0.79 / 2.99 | 0.78 / 2.13 | 0.78 / 2.14 |
| 7, 4/s, 5 of 60 | 0.74 / 1.43 | 3.33 / 3.55 | 2.65 / 3.33 | 2.21 / 2.77 |
| 3, 12/s, 5 of 60 | 1.87 / 2.85 | 3.45 / 5.54 | 3.14 / 5.12 | 2.63 / 5.14 |
| The same, one node down | 286 of 540 commit | all; 3.77 / 11.3 | | |
| 60, 12/s, 5 of 60 | | all; 3.86 / 5.98 | | |

**Cost.** A small, healthy network is slower than with the first design. Each attempt in a chain sends three requests to the owners of one shard.
Keeping both designs would have removed the first cost, for two sets of rules.

`Ordering.tla` has the rule, with no handoff. `AppendFloorScenarioTest`, `MemberFloorScenarioTest`, `ForkedFloorScenarioTest` and the history checker test the code.

| Rejected on paper | Why |
|---|---|
| Exclusive locks in a queue | At that load each ledger would be locked about half of the time, and a transaction needs five at once. |
| Choose the timestamp after all locks are placed | Each choice has to follow the earlier choices, which is the same chain. |
| Keep the backups, and retry without them in a chain | The recovery and the retry add about 3 s, during which the later appends miss their checks. |
