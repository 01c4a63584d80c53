# Breaking read locks, so that a booking takes two round trips

**Problem.** Only the decision owners could end a lock, so an attempt [locked its receipt first](bugs/dead-shard-locks-healthy-records.md).
That cost every transaction across shards one round trip of three.

**Choice.** The owners of a record choose by Paxos whether a read lock ends; see [the protocol](../docs/protocol/attempt-recovery.md#breaking-a-read-lock).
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
owners, and its receipt only after the barrier.

| Option | Result |
|---|---|
| Discard read locks whose receipt is over 3 s later, and let the revival wait that long | Built first (ac5673b2). A client whose two clocks stop across the revival commits half a transfer (`LateReceiptScenarioTest`). |
| Abandon an attempt whose write an opened revival refuses | That contradicts a reported commit after `--open`, beside a cut-off majority, or if a recovery misses the one owner whose outcome let the barrier pass. Reasoned only. |
| Store a mark of each barrier in every shard | It needs a handoff in each. Not built. |
| A mark in memory, for one epoch | Chosen. A grant of a receipt has a hash of the barriers that its owner has answered. If the coordinator knew that hash and that epoch before it asked for its read locks, no barrier lies in between. Otherwise it repeats the round. |

A route is known before its predecessor is sealed, so an owner that has accepted a successor answers no barrier. Each of the three conditions has a weakening in the model.
The cost is one round trip, once, for a client that lacks the current route of its decision shard, and after a revival.
The revival still waits 3 s, for another reason: without that, it opened beside a majority that had just returned (`PausedRevivalScenarioTest`).

A survivor may miss a chosen break and still get the rival's commit. The closed shard then took the excluded write for one that had committed, and both rivals won.
It now [takes no such write without evidence](lost-breaks.md#the-lists-are-gone).

At first a survivor's unfinished ballot could break a lock in its closed shard, which the model ruled out and the code did not. A scenario found that.

## Who takes a chosen COMMIT for an outcome

Only `WriteDelivery` did, on any owner's outcome. Coordinators, learners, waiters and readers count acknowledgements (`OutcomeProof`).
`Register.chosen`, from which a revival restores a receipt, is set only from an outcome. `RefusedWriteCheck`, `MissingWriteCheck`, exports, listings and the change feed
act on outcomes or on locks. Receipts' locks are never broken, a delegate's included. Members may not send `BreakRequest` or mark a write as irrevocable.

## Forks

A fork adopts a break that one backup has accepted, even if the chosen chain has kept the lock at a higher ballot. Its refusal made a recovery
abandon a commit that the client had seen (`ForkedBreakScenarioTest`).

| Option | Result |
|---|---|
| Confirm the route of the refusing shard | It fails when only the fork is reachable, as in that scenario. |
| A later branch ignores a break that is only accepted | A restart can hide a chosen one, so a lock could end only after a third phase. Not built. |
| An acknowledgement after a promise is no proof | Chosen. A proposed break has a quorum of promises without the write, so only an irrevocable `COMMIT` can follow it. A commit under a kept lock costs a recovery. |

## Overload

Overloaded owners drop the replies to their own probes. One run of `refusesNothingSoonAfterStepThatOverflowsTheQueues` chose 63 breaks and kept 46 locks, with no node down.
Its commits of 125 calls after the step, for the test's seed and seeds 2 to 5:

| Rule | Commits |
|---|---|
| No breaks | 125, 125, 125, 125, 125 |
| Breaks, and a kept lock's acknowledgements are a proof | 125, 121, 113, 109, 121 |
| They are no proof | 109, 94, 59, 68, 105 |
| And no break if the owner is overloaded after its probe | 125, 125, 90, 125, 121 |
| The same before and after it (chosen) | 125, 125, 112, 125, 125 |

## Time until a break

"After" is the product. It was first removed, because with it `resolvesIdsAndWritesLockedRecordsDuringBacklog` committed 38 of 40 writes.

Simulated seconds from the clients' crash until a quorum of each sampled key is free, on 40 nodes with seeds 1 to 3. A waiting call needs one more round trip.
"After" probes both shards at once, and sends each request of a ballot twice. The copies alone gave 8.8 to 11.0 in the last row.

| Delay in ms | Loss | Record owners down | Orphans | Before | After |
|---|---|---|---|---|---|
| 50 to 300 | 0 | 0 | 1 | 5.3 to 5.5 | Not run |
| 50 to 300 | 1% | 0 | 12 on one key, or 2,000 | 6.0 to 6.5 | Not run |
| 50 to 300 | 1% | 3 | 600 | 6.8 to 7.5 | 6.3 |
| 240 to 300 | 0 | 0 | 1 | 7.3 | 6.5 to 6.8 |
| 240 to 300 | 5% | 3 | 40 | 9.5 to 11.0 | 7.3 to 9.5 |

## What remains

- [The limit of 16,384 registers](bugs/break-registers-exhausted.md).
