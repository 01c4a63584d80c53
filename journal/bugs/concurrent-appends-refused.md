# Transactions that append to several shared records were refused

Found by independent, model-run tests of histories and of the commit protocol. **Fixed.**

**Symptom.** At 4 transactions a second on the same two ledgers, half were refused after 19 s. At 15 a
second on 2 to 8 of 100 ledgers, 178 of 300 were.

**Cause.** For [real-time order](../guarded-updates.md#appends-and-real-time), an append commits only when
every append before it, also through other records, has all its locks. That knowledge passed along the
chain one attempt at a time. Younger attempts in the chain also gave way to older ones, as if in a
deadlock, and then rejoined it at its end.

**Fix.**

- A confirmation names the records on which its attempt may still follow an unready append. A later
  attempt that appends to all of them does not wait, because its own votes list every append that can commit
  before it there. `Ordering.tla` has the rule.
- An attempt that has all its locks gives way to a waiting append only if its timestamp is not the lower one.
- A confirmation with news leaves at once.
- A chain of partly overlapping appends still takes a round trip for each link, so a [floor](../append-floor.md) cuts it.
- An attempt that may not raise its timestamp repeats a confirmation whose votes are split, up to three times. It had abandoned
  after one lost message: 83 times in 300 simulated calls on 8 of 100 ledgers, at 1% loss.

**Cost.** Up to 16 bytes for each appended record in a lock request, and 8 in each of its locks. A cycle that mixes appends with a wait for an exclusive lock may last until that
wait's limit of 3 slow round trips.

**What is left.** No chain is cut while the floor's shard has no quorum, or while the chain's timestamps are far ahead of the network time.

| Rejected on paper | Why |
|---|---|
| Order by clocks, and wait out their error | A wrong clock would give a wrong order (R1). |
| One implicit record that all such transactions share | Its shard would limit and stop all others. |
| Probe the other records of the chain | Needs a new kind of request, at shards and keys outside the transaction and its rights. |

**Tests.** `ConcurrentAppendScenarioTest`,
`AppendFloorScenarioTest`, and
`AppendOrderScenarioTest#appendWaitsForChainThroughRecordThatItDoesNotTouch`.
