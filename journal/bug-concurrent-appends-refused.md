# Transactions that append to several shared records were refused

Found by independent, model-run tests of histories and of the commit protocol. **Fixed for transactions that
append to the same records; open for long chains of partly overlapping ones.**

**Symptom.** At 4 transactions a second on the same two ledgers, half were refused after 19 s. At 15 a
second on 2 to 8 of 100 ledgers, 178 of 300 were.

**Cause.** For [real-time order](guarded-updates.md#appends-and-real-time), an append commits only when
every append before it, also through other records, has all its locks. That knowledge passed along the
chain one attempt at a time. Younger attempts in the chain also gave way to older ones, as if in a
deadlock, and then rejoined it at its end.

**Fix.**

- A confirmation names the records on which its attempt may still follow an unready append. A later
  attempt that appends to all of them does not wait, because its own votes list every append that can commit
  before it there. `Ordering.tla` has the rule.
- An attempt that has all its locks gives way to a waiting append only if its timestamp is not the lower one.
- A confirmation with news leaves at once.

**Cost.** Up to 16 bytes for each appended record in a lock request, and 8 in each of its locks. A cycle that mixes appends with a wait for an exclusive lock may last until that
wait's limit of 3 slow round trips.

**What is left.** If each transaction has a shared record that the next one lacks, each link still takes
at least a round trip. A chain that grows faster than that reaches the timeout, and its calls are refused as
`conflict`. Nothing is lost or reordered. In one run each on 7 node processes, 100 of 100 transactions on the same
two ledgers committed, and 126 of the 300 on 2 to 8 of 100 ledgers did not.

| Rejected on paper | Why |
|---|---|
| Order by clocks, and wait out their error | A wrong clock would give a wrong order (R1). |
| One implicit record that all such transactions share | Its shard would limit and stop all others. |
| Probe the other records of the chain | Needs a new kind of request, at shards and keys outside the transaction and its rights. |

**Tests.** `ConcurrentAppendScenarioTest`, in which `appendsToChainOfLedgersAllCommit` is expected to fail, and
`AppendOrderScenarioTest#appendWaitsForChainThroughRecordThatItDoesNotTouch`.
