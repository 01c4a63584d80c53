# A revival can commit an orphan in place of its acknowledged rival

**Open.** Shown in the simulator with a forced message order, and not tried on real processes.

**Trigger.** A majority [breaks](../lost-breaks.md) the read lock of T, whose `COMMIT` is chosen but undelivered. U writes that key, and its client is told that it has committed.
The majority is then lost for good. The survivor has accepted both proposals, and has received no break, no lock request and no outcome of either.

**Symptom.** The result depends on which recovery's write reaches the closed shard first.

| First write | Result |
|---|---|
| U's | U is whole, and T is abandoned. |
| T's | T commits. U loses all its writes, its ID resolves as `EXPIRED`, and the command does not list it. |

This is not [`revival-half-applies`](revival-half-applies.md), in which the survivors lack the data. Both rows start from the same store.

**Cause.** A closed shard learns of a break from its records and locks. Here only U's proposal lists it.

**Possible fix, neither modelled nor built.** The barrier gets two phases. In the first, every decision shard sends the closed shard the breaks that its unsettled proposals list.
The closed shard acknowledges writes only in the second.

**Tests.** `LostBreakScenarioTest.revivalKeepsRivalWhoseWriteFollowsOrphanWrite` is expected to fail. `revivalKeepsRivalWhoseWritePrecedesOrphanWrite` passes.
