# Breaking read locks, so that a booking takes two round trips

**Problem.** Only the decision owners could end a lock, so an attempt [locked its receipt first](bugs/dead-shard-locks-healthy-records.md).
That cost every transaction across shards one round trip of three.

**Choice.** The owners of a record choose by Paxos whether a read lock ends; see [the protocol](../docs/protocol.md#breaking-a-read-lock).
Without faults they send nothing for it, and a read lock stores one more number.

## Gain

`simulate --profile NAME --scale 0.03 --duration 30s`, seeds 1 to 3, before (0b955351) and with this change alone. Booking times are in ms.

| Profile | p50 before | p50 after | p99 before | p99 after |
|---|---|---|---|---|
| `standard` | 1,215, 1,213, 1,221 | 875, 875, 875 | 1,685, 1,742, 1,768 | 1,374, 1,384, 1,440 |
| `lending` | 1,200, 1,199, 1,202 | 860, 859, 864 | 1,618, 1,626, 1,682 | 1,257, 1,312, 1,299 |
| `app`, slow clients included | 1,469, 1,461, 1,467 | 1,180, 1,185, 1,180 | 8,475, 8,543, 9,902 | 10,617, 7,256, 9,574 |

None of these runs broke a lock. Real nodes were not timed.

## Options

| Option | Result |
|---|---|
| One phase, in which a promise refuses the write for good | With 3 acknowledgements, 3 refusals and a dead owner, the attempt stays in doubt. Reasoned only. |
| The recovery proposes in the break register | Not needed. An owner whose promise blocks a write finishes the ballot itself, so only record owners propose. |
| Delete a register with the outcome, unless a recovery has had a quorum retain it | Built, and it passed all 16 scenario cases. The model found two outcomes in 12 steps: one retaining owner had acknowledged earlier, and an owner outside that quorum deleted its promise and acknowledged too. |
| Keep registers until the second watermark | Chosen. They stay in memory, because only an outage of a decision shard creates any, and a node starts no break once it has 16,384. An owner that is cut off itself creates none. |
| One probe of the decision shard for each overdue lock | After the crash of a client with 200 functions, the nodes shed other calls (`ClientCrashAdmissionScenarioTest`). Locks now share one probe for each shard. |
| A recovery confirms the route of the shard that reports a break | That fails exactly when only a fork is reachable. A shard breaks no lock from before its latest resumption instead. |
| A transaction that reads nothing always locks its receipt first | It would remove tentative requests, but add a round to blind writes within one shard. Not measured; only requests with changes are still tentative. |

## Revival

The receipt barrier relied on the old order, and `Revival.tla` loses a write without it: an attempt gets its read lock from the lost
owners, and its receipt only after the barrier. It now discards read locks whose receipt is over 3 s later, and the revival waits that long.
That fails only if both of the client's clocks stand still across the revival, its call has not expired, and the decision owners lack the revived route.
A rule without clocks needs a mark of each barrier that survives handoffs in every shard. It was not built.
Abandoning an attempt whose write the revived shard refuses would contradict a commit that a cut-off majority has acknowledged.

At first a survivor's unfinished ballot could break a lock in its closed shard, which the model ruled out and the code did not. A scenario found that.

## Who takes a chosen COMMIT for an outcome

Only `WriteDelivery` did, on any owner's outcome. Coordinators, learners, waiters and readers count acknowledgements (`OutcomeProof`).
`Register.chosen`, from which a revival restores a receipt, is set only from an outcome. `RefusedWriteCheck`, `MissingWriteCheck`, exports, listings and the change feed
act on outcomes or on locks. Receipts' locks are never broken, a delegate's included. Members may not send `BreakRequest` or mark a write as irrevocable.

## What remains

- A revival whose survivors all missed a chosen break takes the excluded write, so that attempt and a rival can both commit on one version.
- A fork from backups that hold an accepted break adopts it, even if the chosen chain has kept the lock and committed. Reasoned only; the model's search for it was too large.
