# Commit protocol

## Problem

The starting design (version-checked locks, one Paxos register per attempt, a write-once receipt)
takes four one-way delays to commit and two rounds to read. Faster variants were sketched, with two
open questions: several ballot 0 proposers may compute different timestamps, and an attempt that
lost a conflict can no longer release its locks alone. Guarded updates also need an order of commits
on one record. The data model had to suit all of these from the start, so it was settled on paper
first and the variants became options of one implementation (`ProtocolOptions`).

## The protocol

**Timestamps.** The coordinator proposes the commit timestamp `t0` in its lock requests. An owner's
grant carries the lowest timestamp that it permits: above every read timestamp that it has answered
for the key, above the record's timestamp, and above every other shared lock. A grant is recomputed
in each epoch. If a quorum of grants on every record permits `t0`, then `COMMIT(t0)` is the only
value that anybody proposes at ballot 0. Otherwise the coordinator sends a *confirmation round*: the
same lock requests with a higher `t1`, which owners store in the lock as `max_timestamp`. It then
proposes `COMMIT(t1)`.

**Delegation.** Owners copy their votes to the first `backupCount` decision owners. Such a backup
proposes `COMMIT(t0)` at ballot 0 only after the coordinator has sent it a *delegation*, which is
held in memory only. A coordinator that has not delegated owns ballot 0 alone: it may propose any
timestamp there, or release the attempt if it has proposed nothing. Once it has delegated it may use
ballot 0 only for `COMMIT(t0)`, and needs a higher ballot, with phase 1, for anything else. It
delegates only after a quorum of the decision shard has answered it during this call, because a
delegated attempt on an unreachable decision shard could never be reported as refused.

**Superseded attempts.** If a committed version shows that another attempt wrote the version after
the expected one, then nobody can ever get `COMMIT` chosen for this attempt, and anybody who knows
it may announce `ABANDON` without Paxos. The evidence is `version == expected + 1` with another
writer, or `version > expected` with a timestamp below `t0`. Proof: take the first time that any
lock of attempt A is dropped on such evidence, about record j and rival B. B had a quorum on j
before that. Unless `ABANDON` was already chosen for A, no owner in that quorum had granted A
earlier, since it would still have held A's lock, and none grants A later, since it holds B's lock
or a higher version. So A never has a quorum on j.

**Reads.** A read carries a timestamp `s`. The owner raises its mark for the key to `s`, and holds
the read while the row has an undecided lock with `t0 <= s`. Its reply names the highest timestamp
in the row on arrival (record, or any lock's `max_timestamp`). The result is a snapshot at `s` once,
for every key, a quorum has answered at `s`, the newest record has a timestamp of at most `s`, and
`s` is at least the highest timestamp that the first quorum to answer this read at all named (which
makes it never stale). Otherwise the reader repeats with a higher `s`. Marks move with a handoff as
one maximum, and a durable upper bound replaces them when a node resumes a role after a restart.

**Guarded updates** take shared locks; see `guarded-updates.md`.

**Retention.** `COMMIT` needs a quorum of receipt locks, and no receipt lock is granted below the
first watermark. The handoff that installs that watermark is therefore the Paxos round over the
whole range: every owner that is active afterwards has merged a sealed majority, so it holds the
lock or the outcome of every attempt below the watermark that can ever commit. An attempt that it
does not hold is `ABANDON`, with no register written. One such owner waits until ordinary recovery
has settled those locks, checks at a quorum of each record that it is durably at or above the
commit timestamp, and only then proposes the second watermark.

## Options rejected on paper

| Option | Why not |
|---|---|
| Each ballot 0 proposer computes its own timestamp | Valid for version-checked writes (any timestamp above one quorum of grants gives a consistent snapshot), but two owners could then order two guarded updates differently, and a version would name two values. |
| Refuse a lock whose timestamp is below a read mark | Readers could starve writers, and an abort costs as much as the confirmation round. |
| Take the locks in the read round, and send values with the decision | Two round trips in all, about 880 ms, but every vanished coordinator leaves an orphan, which sets the p99. |
| Read from the nearest owner with RAMP-style metadata | Shows the last writer of each record atomically, but not the writers before it, so a transaction function could see a sum that is wrong. |
| Delegate in the lock request, always | A new transaction could not be refused while its decision shard has no quorum. |

## IDs dated in the future

Retention goes by the time in the ID, so the receipt of an ID dated in the year 9000 would stay.

| Option | Result |
|---|---|
| Refuse it | Rejected on paper. For an ID that may have been used, a refusal needs an aborted receipt (R9), which would stay just as long. |
| Owners deny the receipt's lock | Rejected on paper. A clock cannot prove that no call has committed the ID, so the result would be unknown, with no reason. It would stop no abuse either, as any member can write records that never expire. |
| **An input error in the client** | Chosen, for an ID more than the retention period ahead of both network time and the local clock. The second condition lets a client with a wrong clock use IDs that it created offline. |

`resolveOutcome` accepts any ID, because one that committed under a wrong clock must stay resolvable.

## The variants are deleted

`ProtocolOptions` had 256 combinations, of which one shipped, and the random runs drew that one never:
their backup counts were 0, 1, 2, 3 and 7, and the default was 4. Commit 9fd4c0e is the last with each
variant: two-round snapshots, other backup counts, and no prefetch on conflict, no nearby decision
shard, no following of locks and no duplicate reads.
