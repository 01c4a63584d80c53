# Locking reads with queued grants

## Problem

Every booking in the slowest 1% of `standard` had met a rival, and a retry cost five one-way delays.
Commit 9fd4c0e has that path: snapshot reads, delegation, wait-die, and separate admission and escrow
queues. A message-level model predicted a p99 of 1.37 s if the read takes the locks.

## Result, and what each part gains

`quorate simulate --profile standard --scale 0.05 --duration 30s --warm-up 5s`, seeds 1 to 3, about
3,000 bookings each, at a66196a. Each row removes one part. The simulator has no CPU cost here.

| Variant | p50, ms | p99, ms | p99.9, ms |
|---|---|---|---|
| 9fd4c0e (seed 1, 40 s, half as many shards) | 990 | 2,347 | 3,535 |
| As built | 896, 896, 885 | 1,497, 1,504, 1,471 | 1,835, 2,070, 2,037 |
| No subscription: wait for the owners' new grants | 897, 904, 897 | 2,201, 2,064, 2,038 | 3,443, 3,127, 2,583 |
| Subscribe at the decision owners only | 897, 895, 894 | 1,594, 1,633, 1,588 | 2,130, 2,446, 2,243 |
| No proof of `ABANDON` from empty promises | 893, 897, 896 | 1,690, 1,574, 1,644 | 3,129, 2,486, 2,475 |
| No second copies for waiters | 897, 899, 893 | 1,538, 1,639, 1,559 | 2,015, 2,298, 2,154 |
| No lock check (gives wrong answers) | 880, 879, 874 | 1,380, 1,413, 1,357 | 1,719, 1,888, 1,752 |

Locking alone gains little. The subscription gains 0.6 s.

One seed of the other profiles, p50 / p99 in ms, against the range of three seeds of the old path:

| Profile | Old path | New path |
|---|---|---|
| `lending` | 1,027 to 1,037 / 2,581 to 2,656 | 1,058 / 2,394 |
| `app`, normal links | 1,387 to 1,404 / 2,757 to 3,086 | 1,220 / 2,783 |
| `app`, p99 of all clients | 6,950 | 8,133 |
| `standard --guarded`, scale 0.03, one seed each | 648 / 1,367 | 763 / 1,450 |

Guarded bookings took 623 / 1,353 against 620 / 1,359 at scale 0.05 in the first build of this path,
before the number of shards doubled. We have not found what costs the median since. The hot record of
`hot-record` commits 2.5 times a second in place of 0.5 to 0.8.

## Rules that the design had wrong or lacked

- **Empty promises from all owners are unsafe across epochs.** An owner accepts `COMMIT` and is
  replaced, the next epoch proves `ABANDON`, and the owner returns with its disk. Registers now carry
  the epoch of the accept and of the latest empty promise, and a merge drops the older accept.
- **The unasked promise needs no owner.** One shared ballot that only carries `ABANDON` replaces a
  ballot of the learner, which may change or restart.
- **The read bound gives atomicity, but not real-time order.** We first replaced the check at the
  decision owners by a new attempt. A random run then showed a function that read one commit and
  missed an earlier one. Every version that may be younger than the attempt now needs the check, which
  costs 0.11 s at p99. Starting it at a predecessor's first acknowledgement hides most of its round trip.
- **An export must wait for read locks.** About 1 seed in 200 had a function that decided after the
  export's validation and still committed below it.
- **The version under a lock can be lost** with a damaged page, so applying a lock may need a fetch.

## Simpler than the design

- Shared locks are predecessors, and the waiter folds them. No denial and no second path is needed,
  and a read-and-write no longer starves against appends.
- A release before any proposal ends all locks, so a transaction that reads nothing votes in round 1.
  That, and the missing pins and write-set hashes, rely on honest clients.
- A large write stays out of the proposal and becomes one of its conditions.

## What failed

- **Slow clients.** With 5% of clients 1 s further away, the others' p99 in `app` was 3.4 s. Those
  clients now try voted keys first: 3.0 s, together with a check in place of a new attempt above a bound.
- **Progress only to owners that had granted.** Grants after the quorum are dropped, so three owners
  timed out in every long attempt. `lending` had a p99 of 2.9 s then.
- **Retries under overload.** A shed attempt counted as blocked, and its retry was exempt from
  shedding. A call now keeps its rank until its first read ends.
- **Dense overlap thrashes.** 24 clients on 20 keys over links of 1 to 8 ms, reading in two steps and
  mixing `put`, `add` and `append`, committed 10 a second against 30 on the old path.

  | Variant | Commits a second |
  |---|---|
  | Give way after half a round trip, not a slow one | 14 |
  | and queue for one key only | 17 |
  | Always snapshots and voted keys | 23 |
  | and never wait behind an older attempt or a recent waiter | 36 |
  | Those two only after repeated deadlocks, for 1.5 s of each call (chosen) | 35 |

  The switch applies to local networks only. The same load on a wide-area network is not measured.
- **Two calls with one ID deadlocked** for up to 3 s: one held the receipt, the other the records. The
  second now frees its records at once.
- **A queued update held a real lock at the minority that had room.** Older updates and snapshots
  waited for it: a sale of 50 units took 13.2 s. As a reservation that both pass, it takes 4.9 s.

[booking-tail.md](booking-tail.md) continues this entry. It removes the switch for local networks, and
solves `lending`.

## Not solved at that time

`lending` misses 1.5 s. Half of its bookings have several appends and so no backups, and an append that
overlaps another polls with confirmation rounds, for seconds if that one is an orphan. A function can
read those keys in its first `getAll`, which makes it a `standard` booking. Skipping the confirmation
far from a bound needs a limit on unseen updates, and was not tried. Contended guarded orphans still
abort.
