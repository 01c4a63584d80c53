# Cutting a chain of appends with a floor

An append [waits for every earlier one](guarded-updates.md#appends-and-real-time), also through other records, so that no
transaction that starts after its commit can be ordered before it. That knowledge passes along a chain at one link for
each round trip. At 15 transactions a second on 5 of 100 ledgers, the chain grows faster.

**Decision.** A coordinator that has waited for 1 s raises the read marks of every shard to its timestamp `t`, as an
export does. After that *floor round*, every new lock permits only a commit above `t`, and every new snapshot reads at `t`
or later. An earlier append that lacked a lock has to move above `t`. The attempt therefore waits no longer, and neither do
the appends behind it. A failed round changes nothing: the attempt keeps waiting.

- **Every owner must answer.** After a quorum, an earlier append could still complete its own quorum below `t` at the other
  owners, behind the read lock of a function that started later and then declined.
- **It at most doubles the messages of a wait (R11).** It starts only once the confirmations, times the attempt's keys,
  reach the number of shards. A network of several hundred nodes therefore gets no floor round within a timeout.
- **A member's floor has to be 0.5 s in the past,** because it affects keys outside its rights. A higher read mark never changes a
  result. This one costs a round only to a request that is that late, or whose sender's clock is.

`Ordering.tla` has the floor among appends to several keys, and `Floor.tla` at the owners of one key, where a quorum fails.
Neither has a handoff. `AppendFloorScenarioTest`, `MemberFloorScenarioTest` and the history checker test the code.

| Rejected on paper | Why |
|---|---|
| Exclusive locks in a queue | At that load each ledger would be locked about half of the time, and a transaction needs five at once. |
| A floor at a quorum, with locking reads that repeat until their read bound is above it | It would cover an owner that is down, but changes the rule for every locking read. |
| Choose the timestamp after all locks are placed | Each choice has to follow the earlier choices, which is the same chain. |
