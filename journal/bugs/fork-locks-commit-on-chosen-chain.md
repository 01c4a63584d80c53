# A fork's locks committed a transaction on the chosen chain

Found while diagnosing random seed 101573, in which one attempt asked both chains for locks. At a1c9d6e8, seed 105725 showed half a
transaction: it locked `item/23` on a fork and its other keys on the chosen chain, where only its append to `ledger/0` became visible.

**Symptom.** The network has a record at version 2. A [fork](fork-deletes-commits.md) has it at version 4, and grants a client's locks.
The partition then ends. The transaction overwrote the network's record at version 5, or was reported as committed and wrote nothing.

**Cause.** A voter was checked against the cached route only when its reply arrived. Whatever had been counted stayed valid when the route
changed, as after a handoff, which carries the locks over. The chosen chain never had them. The same mistake let a fork's state cross over in seven ways:

| What crossed | Who refuses it now |
|---|---|
| Grants and votes, in a proposal | The coordinator, and each decision owner |
| A write under a fork's read lock, from the coordinator or from a recovery | The record's owners |
| A value that a recovery had adopted from a fork's promises | Each decision owner |
| The record in one grant, or from an earlier attempt, which outranked the chosen quorum's | The coordinator takes versions only from the configuration that it counts |
| A snapshot, which the chosen chain then validated | The reader repeats it |
| A fork's `ABANDON` of an attempt that was live on the chosen chain | Clients and owners ignore the message |
| The decisions in the memory of a node that then joined the chosen chain | The node forgets them when its fork stops |

**Fix.** Proposals, writes and outcomes name their *origin*: the shard, epoch and branch that they rely on, and whether an owner had resumed there.
A configuration accepts only itself and its ancestors (`QuorumOrigins`).

A fork that has had no handoff has the name of a true ancestor, so an origin with a resumed owner counts only in its own epoch. That also refuses the
locks of a real resumption, which must not cost a chosen `COMMIT` its writes. Such a write therefore stays out of the proposal, and is a condition of it.
A write that recovery delivers is refused only by its branch, which is exact.

A revived shard refuses proposals with locks from before the revival. It still [takes the writes](revival-refuses-postdated-write.md) of a `COMMIT` that is older than its revival or
adoption, because other shards may have applied theirs.

**Rejected.**

- A check in the coordinator alone. An owner of the chosen chain takes a fork's client for one with a stale cache, and accepts its proposal.
- Comparing a grant with the resumptions that a route lists. Real successors list none if no resumed owner was among their electors.
- No locks before the first handoff after a resumption. A shard that cannot hand off would stop.

**Cost.** By the encoding, 2 bytes in each vote, and 6 to 13 for each written key in round 2, for each shard in a proposal, and in each outcome.
Until the first handoff after a resumption, round 2 takes one more one-way delay, and the attempts in flight at that handoff are repeated.
Latency was not measured.

**What is left** belongs to [fork-deletes-commits](fork-deletes-commits.md): a fork that nobody in the transaction can recognize, and a version
number that was read from one. A refused write [does not undo a chosen commit](fork-commits-refused-write.md).

**Tests.** `ForkedLockScenarioTest`, `QuorumOriginsTest` and `mutations/forks.toml`. In a random run, `ForkedLockCheck` fails with
`forked_lock_committed`, which no known issue excuses.
