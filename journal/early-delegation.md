# Early delegation

## Problem

A member with restricted rights read a snapshot, and then had a decision owner commit by expected versions. The delegate locked its
receipt, collected votes and waited for the backups, so neither [validation](validation.md) nor the lock breaks made that path faster.
A member also had no position in a record's queue: at one booking a second on one calendar, 28 to 36% failed on 7 real nodes.

## Options

Both let the delegate run round 1 while the function waits for its reads. Their commits are:

- *Records from the delegate:* "Lock a member's reads at its delegate". The phone reads nothing itself.
- *Snapshot beside the delegate:* "Read a snapshot while the delegate locks". The function gets whichever arrives first.

`quorate simulate --profile lending-rights --scale 0.03 --duration 30s --warm-up 5s`; p50 / p99 in seconds.

| | Before | Records from the delegate | Snapshot beside it (chosen) |
|---|---|---|---|
| Seed 1 | 1.53 / 3.44 | 1.35 / 2.18 | 1.06 / 1.87 |
| Seed 2 | 1.58 / 3.23 | 1.34 / 2.27 | 1.09 / 1.77 |
| Seed 3 | 1.70 / 3.58 | 1.35 / 2.33 | 1.08 / 1.92 |
| Seed 1, `--nodes 1000 --install-routes`, without the sweep below | 2.00 / 4.52 | 1.74 / 3.15 | 1.49 / 2.73 |
| Seed 1, `--datagrams`: the phone's kB for each booking | 10.9 | 5.2 | 10.5 |
| Datagrams that the phone sends | 25 | 12 | 21 |
| Datagrams that the nodes send | 253 | 211 | 203 |

The snapshot gains 0.27 s at the median for 5 kB, and only it meets the median's target of 1.1 s. The mean p99 of 1.85 s misses its target of 1.8 s.
Node CPU was not measured.

In one run each of the chosen variant, `whole-app` took 1.10 / 2.21 s on normal links, and 1.10 / 4.72 s over all clients.
On 7 real nodes with wide-area delay, all 90 bookings of one calendar committed, with a median of 1.21 s and a maximum of 1.71 s.

## Details

| Choice | Alternative |
|---|---|
| The member's receipt is read-locked, and the proposal carries its write. | As a voted key it makes every proposal conditional. Not measured. |
| The function skips a snapshot whose owners report a lock. | Skipping one with a commit in the last 5 s gave 1.07 / 2.07 with seed 1. Half of the slowest 1% were reruns: the rival had locked, but not yet committed. |
| A rerun sends a new read, which the delegate validates. | Records in the refusal would save two round trips, but were read before the rerun began. If the locks were lost, it would miss an acknowledged commit. |
| Every reading function of a restricted member has a delegate. | Delegating only at an unlockable key makes a booking with no declared writes queue twice. The cost is one round trip to the delegate for a function on writable keys. |
| Each step names all reads of its execution. | A replaced or restarted delegate would otherwise need a rerun. |
| A session that is idle or has a result is one entry in a bounded map. | A ticket needed no state, but could not name a step. |

**Routes.** At 1,000 nodes, delegates drew 107 redirects for each booking, because their routes were of shards that had split.
A delegate now starts the sweep that serves clients' route requests. With it and `--warm-up 40s`, the chosen variant took 1.10 / 1.89 s there.
That run changed both; without the sweep, the median of its 35th second of load was still 1.44 s. A sweep costs one lookup for each shard, every 5 minutes.
Above about 1,800 nodes there is no sweep, and round 1 waits for lookups. The member has those routes, but nothing authenticates them:
it could direct a debit to a fork, or an unreadable value to itself.

**A dishonest reader.** A quota on each delegate does not protect a key, since every node is a delegate. In `DishonestReadScenarioTest`, 30 sessions
kept a writer from a key that their member could only read. Owners therefore grant a subject one such lock at a time, and a delegate holds it for 5 s at most.
A limit of 4 s, that of the barriers, starved a function of 3 s on a wide-area network.

## Costs

- A member that declines or vanishes after its read costs two aborts, of its own ID and of its delegate's. Before, it cost none.
- A reader can delay a key's writers by 5 s at a time, and in turn with them; [by 1 s](bugs/delegated-function-starves.md) if it has only `read`. Barriers allowed 4 s, for half of the time.

## Evidence

`model/Delegation.tla` holds, and each of its ten weakenings fails. It has neither quorums nor queues, and no declines.
Of the random runs with seeds 1 to 200, 44 have members, and none failed:

| Counter | Events | Runs |
|---|---|---|
| `delegations_under_early_locks` | 809 | 43 |
| `delegated_reads_from_snapshots` | 146 | 21 |
| `delegated_reads_stale` | 101 | 33 |
| `delegated_locks_released_after_silence` | 496 | 42 |
| `delegations_unanswered` | 174 | 26 |
| `delegated_validations_passed`; `_failed` | 65; 11 | 22; 9 |
| `delegated_reads_too_large` | 0, and 2 on an earlier build | 0 |
