# Staging a commit that has voted keys

## Problem

A staged commit ends one round trip after the reads, but only if every key is read-locked. A real booking also appends
to two ledgers of 8 KiB and credits a busy account. Owners skip the read locks of those keys, so they are voted in round 2.
Two appends also rule out backups, so the booking needs at least two round trips after its reads.

The suffix and the credit lock below are built. The rules are checked by [StagedVotes](../model/StagedVotes.tla) and
[CreditLocks](../model/CreditLocks.tla), or argued where it says so.

## Result

**A vote of round 2 cannot be staged. Whatever an owner may refuse has to move into round 1,** so that round 2 has only `UPGRADE` entries.

| Key | Round 1 | Round 2 |
|---|---|---|
| A ledger, a large value, an expected version | [The exclusive read lock, without the value](#exclusive-locks-without-the-value) | Staged |
| An `add` of 0 to 2^40 with no guard | [A credit lock](#credit-locks) | Staged |
| A guarded `add` on a busy record; an append to a record that has shared locks or a queue; any key that is first named after the last read | Nothing | Voted. The whole attempt proposes with conditions, as before. |

## Why a vote cannot be staged

Take three owners. A has voted for the timestamp `t`. B has served a snapshot at `s >= t` first, so its vote permits only a
higher timestamp. C and the coordinator are lost, which the system has to survive.

- If C had voted, the coordinator may have reported the commit. The recovery must commit at `t`.
- If C had served the snapshot, its reader has a result without the attempt, and will see the attempt on its other keys. The recovery must not commit at `t`.

A and B have the same state in both cases. A rival's lock or a claim that breaks a guard at B has the same effect as the snapshot.
A read-locked write has no such case: its quorum of grants precedes round 2, so one copy of the write proves that a commit is safe.
A break register stops late votes, but it cannot tell what a lost owner did.

| Option | Why not |
|---|---|
| Commit, or abandon, when in doubt | TLC finds a snapshot that misses the commit, or two outcomes, in 20 states. |
| Wait for the silent owners | A lost minority would block the keys for good, and a handoff merges only a majority. |
| Let the recovery vote again at a higher timestamp | A counter may have applied `t`, and a guard may fail by then. Argued. |
| A proof from 6 of 7 owners, as in Fast Paxos | A majority may still show 3 votes and 1 snapshot, and the 3 silent owners may have either. Readers would need larger quorums too. Argued. |
| A proof from all 7 owners | Sound in the model, which has no handoff. But it waits for the slowest of 21 replies, and fails with any loss or dead owner. An applied vote also leaves no evidence, because a rival may have written the later version, so owners could not apply a counted proof. |
| `STAGED` with conditions for the voted keys | The backups count them, which takes three one-way delays, as before. |

So no single vote counts as prepared, whether it was granted, refused, queued or provisional.

## Exclusive locks without the value

A ledger belongs to one member, so it rarely has rivals. Its lock is skipped only because the value would cross the client's link twice.

1. `LockVoter.prefersSharedLock` no longer skips a record for its size. It still skips one that has a shared lock, 3 locks or a queue.
2. The grant omits a large value, as it does today, and `ReadRound` does not download it. The coordinator checks the size limit against `omitted_value_bytes` and the committed predecessors' changes.
3. `Change.Replace` gets a suffix, which is appended to the value of `expected_version`. That change is not self-contained, so
   `Records.canReplace` needs exactly that version, and an owner that lacks it replies `LAGGING` and fetches it.
4. A `commit` with expected versions takes these locks in the round that locks its receipt, and the coordinator compares the versions.
5. An owner accepts `KEPT` only once it has stored the write, with its whole value, or has a later version. The next ballot then finds
   the write at any owner from which it adopts `KEPT`.
6. `LockTable.raiseVersions` drops a write that is not self-contained, because it would only raise a version. It keeps a suffix whose base has survived.

This is an exclusive write, so [StagedWrite](../model/StagedWrite.tla) covers its recovery, and it needs no `AppendOrder`, floor or fold.
Rules 2, 3 and 6 are not modelled. The price is that two appends to one ledger wait for each other, like two bookings of one slot.

| `simulate --scale 0.05`, seed 1; p50 / p99 in ms | fff348e9 | Staged commit | With suffixes |
|---|---|---|---|
| `lending-ledgers` without the fee | | 1,470 / 2,792 | 1,108 / 1,719 |
| With the fee, and no coordinator vanishes | | 1,732 / 3,986 | 1,439 / 3,852 |
| `lending-ledgers` | 2,418 / 8,925 | 2,470 / 10,056 | 3,190 / 13,776 |

The last row measures the readers of a busy record. The benchmark times the release of a vanished booking's locks with a snapshot of its keys, so each account is read
about every 1.5 s, and 12 lock requests a booking wait behind those readers' barriers. Suffixes make that row worse, because a booking holds its ledgers exclusively while it waits.
They are kept for the first two rows. The fee needs credit locks, and readers that stop no writer.

We also considered a shared lock for appends in round 1. The order of appends is visible, and the commit timestamp is known only
after the reads. An append that arrives in between may then commit earlier, and round 2 would have to wait for it. That is a refusal again.

## Credit locks

A *credit lock* is a shared lock with a claim and no change. A credit has no guard of its own, so its grant depends on no order among the updates.

| Step | Rule | Weakening that TLC refutes |
|---|---|---|
| Request | A `READ` entry with a `claim`, for a declared `add` of 0 to 2^40 with neither `min` nor `max` | |
| Grant | The value is an integer within 2^62, no request is queued, and every other lock is an `add` of at most 2^40. Otherwise the reply is `SKIPPED`. | `CreditPassesHugeUpdate` |
| | `LockVoter` tests this in each epoch, also for a merged lock (R6). | `MergedCreditIsGranted` |
| Timestamp | `min_timestamp` exceeds the read mark, the record's timestamp and the other locks' offers. The commit timestamp `t` is at least that of a quorum. | `CreditIgnoresReadMark`, `CreditIgnoresOtherLocks` |
| Readers | The lock holds every read at or above `Lock.timestamp`. It is never provisional. | `CreditLockIsProvisional` |
| Other updates | `describeSharedLocks` lists it, whatever its timestamp, until it is folded. The lock has no offer, so it raises no other timestamp. | `ClaimsOmitCreditLock`, `ClaimsOmitLaterCredit`, `ClaimsOmitWrittenCredit` |
| Exclusive locks | They wait for it, or have it as a predecessor, like any shared lock. | |
| Round 2 | An `UPGRADE` with an `add` that equals the claim. Every owner acknowledges it unless a break register blocks it, and sets `max_timestamp` to `t`. | `WriteOmitsTimestamp` |
| Outcome | It has no `base_version`, so the credit is always folded. An owner that has missed round 2 takes the amount from the claim; otherwise it would hold the very fold that it waits for. | |
| Prepared | The lock has its change, or the stored record's **timestamp** is at least `t`; and no break register blocks it. | `LaterVersionProvesCommit` fails |
| Break | As for a read lock, which also stops a late write. `BROKEN` carries the highest timestamp of the promised records, and means `ABANDON` only below `t`. | |
| Adoption | A later timestamp is then no evidence, like a later version, and the key counts as lost. Argued. | |

If an owner skips the lock, the key is voted, and that vote replaces the lock. If the function changes the amount or reads the key, the attempt is released, because an owner that misses round 2 would apply the old amount.

**The order against real time** is that of today's `add`. The attempt holds all its locks before it chooses `t`, and every exclusive
lock on the account waits for its outcome. Two transactions with a key in common follow real time, which the model checks. Two credits commute, so
the committed transactions are equivalent to a serial order that follows real time. That step is argued. As today, the *versions* of an
account can be ordered against real time through a third transaction, which the readers' validation hides.

**The price** is paid by readers and folds of the account. They wait for credit locks from round 1 on, and for their orphans, whereas
they pass a provisional lock. The lock's timestamp is two round trips ahead and rises with progress messages, as a read lock's does. Every credit is also folded, even on a quiet account.

With `simulate --profile lending-ledgers --scale 0.02 --duration 30s --warm-up 5s` and seed 1, credit locks lower the median from 1,925 to 1,166 ms.
p99 only falls from 6,000 to 5,342 ms, because the barriers of the accounts' readers still defer 4.7 lock requests a booking.

| Option | Decision |
|---|---|
| A vote with its change in round 1, so that a recovery has nothing to check | Not built. Nobody could break it, so each booking whose decision shard is down would block the account's readers for the whole outage. |
| An exclusive lock on a quiet account, at each owner's choice | Not built. It saves the fold, but owners that disagree would mix two kinds of evidence. |

## Wrong guesses

- The limit of 16 unsettled breaks on a key assumed at most 4 read locks. An independent, model-run test killed a client with 40 credit locks whose decision shard was down, and the account stayed blocked.
  That test also found that concurrent updates could pass the highest version, and were then lost; voted ones too. Both are fixed.
- The first model let a vote omit a credit that has its change and a later timestamp, and held. A scenario then lost a credit behind an older append, which had waited and asked again
  at the same timestamp. The model had no such repetition. With it, that rule fails in 2,462 states.
- We first refused a credit lock beside any update with a `max`. The weakening held: the credit is granted above that update's offer, and the update lists the credit if it raises its own.
- The rule that was missing showed only with an update that overflows or appends. A credit lock has no offer, so that update can commit just below the lock's timestamp, where today's votes omit its claim.
- A guarded debit cannot use such a lock. Without an order by timestamp, three owners can see three debits in a cycle, so that each debit has checked only one of the other two.
  An offer in round 1 restores the order, but on a busy record most offers arrive out of order and need another round. Argued.
