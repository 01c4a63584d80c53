# A snapshot and concurrent commits had no serial order that agreed with real time

Found by an independent, model-run test of the read protocol, with delays alone.

**Symptom.** A adds 1 to a balance and appends to a ledger. One thread adds 10 (C), and then appends (B).
A snapshot of the balance had A without C, and the ledger had B before A.

**Cause.** A snapshot did not validate its only recent key, or a busy key, on the grounds that versions order
the commits of one key. An `add` can commit while an earlier one is still collecting locks, so that holds only
for exclusive locks. The model had hidden the cycle, because it counted the order of additions as an edge.
The test's other cycle, around a proposal in flight, is in [snapshot cost](../snapshot-cost.md).

**Fix.** Such a key is validated like the others. The exception is a quorum whose owners each answered with the
result and had nothing above it, since every later commit needs a later vote from one of them.

Making additions wait for earlier ones, as appends do, was rejected on paper: every update of a hot record would
wait for orphans, with or without a reader.

**Cost.** A record whose updates always overlap can be read only under a barrier, which delays its writers. See
[hot records](hot-record-snapshots-fail.md).

**Tests.** `ReadOrderScenarioTest#snapshotWithPendingAddIncludesLaterAddThatCommitsFirst`, and the weakening
`SkipSoleUpdatedKey` of `ReadOrder.tla`.
