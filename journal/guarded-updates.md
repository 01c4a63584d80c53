# Guarded updates

## Problem

A read followed by a version-checked write commits about once a second per record at 50 to 300 ms
delays. Balances and stock need 100 a second, with guards that never break and versions that each
name one value.

## Shared locks with a confirmation round

A guarded update takes a *shared* lock. Shared locks coexist; an exclusive lock excludes them all.

- **Order.** Committed updates apply in the order of (commit timestamp, attempt ID). The state at
  timestamp `s` is the newest record in a read quorum plus the union of that quorum's committed
  shared locks above the record's timestamp and at most `s`. Each adds 1 to the version.
- **Fold.** That state is a function of `s`, so whoever has read it may install it as the record
  through ordinary read repair, with no consensus. An owner drops committed shared locks at or
  below its record's timestamp.
- **Uncontended.** If a quorum grants with no other lock on the record, the newest record among
  them is exactly the one that the update follows. The guard is checked against it, and the attempt
  commits like any other. Every later update is granted after it by some owner of that quorum, so
  it sees it and gets a higher timestamp.
- **Contended.** Otherwise the coordinator, once it has a quorum of grants, sends a confirmation
  round. Owners answer with their record and the *claims* of their other shared locks. It commits
  only if the guards of all those updates, and its own, hold whichever subset of them commits.
  Proof: for a committed update U, take the updates up to U in timestamp order, and among the
  contended ones the one, V, whose first quorum was complete last. V's confirmation quorum meets the
  quorum of each of the others after that owner granted it, so V saw all of them, U's guard too.
- **Refusal.** A failed check proves nothing, since the others may abandon. The attempt is
  abandoned, and `guard` is reported only if a snapshot then shows that the update breaks its guard.

[The voted path](voted-path.md) has since removed most confirmations.

## Options rejected on paper

| Option | Why not |
|---|---|
| Each owner admits updates up to a fraction of the distance to the bound (demarcation), with no confirmation round | Unsafe once owners fold at different times. Owners 1 to 3 hold an old, high value; 4 has folded to 10. Quorum {1, 5, 6, 7} drains the record to 0, and quorum {1, 2, 3, 4} still admits an update. A fixed base per generation repairs it, but only a quarter of the distance is usable per generation, and each renewal needs an exclusive lock. |
| One round, with the coordinator adding up what its quorum reports | Of any two updates one sees the other, but three can form a cycle in which none sees both others. |
| Owners process updates in timestamp order, after a hold of one maximum delay | Exact in one round, but a clock error of tens of milliseconds turns into aborts. |

## Appends and real time

The first version let an append commit while an earlier one, by timestamp, was still collecting
locks. The model, a reading of the design for the history checker, and then 1 of 6,000 random seeds
all showed the cycle: T3 appends to x and y, and reaches x first. T1 appends to x after it and is
acknowledged. T2 starts afterwards, and appends to y with a lower timestamp than T3. The ledgers
show T2, T3, T1. The seed needed no wrong clock, only a 4 ms network.

| Option | Result |
|---|---|
| Document the weaker order | Rejected: strict serializability is part of the guarantee. |
| Delay only the acknowledgement | Not transitive: a later transaction can follow T1 through another record. |
| Decide only after every earlier append is decided | Correct, but chains the decisions of a hot ledger at about one a second. |
| **Decide once every earlier append is decided or *ready*** | Chosen. An append is ready on a record when it has all its locks and nothing to wait for on its other records, so appends to one ledger do not chain. |

An attempt that waits for an earlier append abandons if an older attempt waits for one of its locks,
which breaks the only possible deadlock. Additions need none of this: they commute, and their guards
are checked for every order.

## Guard refusals on a hot record

A refusal first read every guarded record of the booking. With the hot record among them that took
2.9 s, and the 3.7% of refused bookings set the hot p99 at 3.4 s. Only the records whose guard was in
doubt are read now.

## Alternatives that were built: striping and combining

Commit 4abb898, "Measure striped and combined counters against guarded adds", has both and their
driver, `HotRecordExperiment`. Commit df006ca, "Remove the striped and combined counters", removes
them. Both use only the transaction API.

- **Striping.** N records hold the units in escrow, and all writes are version-checked. Each
  execution picks a random stripe. If that is empty, the booking scans all stripes, takes its unit
  from a nonempty one and moves half of the rest to the empty one, in the same commit.
- **Combining.** One client, which never fails, queues up to 200 bookings and commits them one batch
  at a time, with no read round. The hops to and from it are timers drawn from the delay model.

The load is simulated: 30 nodes, the `standard` network, no churn, and 100 bookings/s that each take
one unit and change 1 to 7 other records, with no other bookings. A third of the coordinators vanish,
and are left out of the fractions and latencies. The options are `oneRoundSnapshots`,
`backupCount=7` and `prefetchOnConflict`. Two snapshots a second read the whole counter. Ranges are
over seeds 1 to 3. Every run's audit found that no unit was oversold, lost or created; the history
checker was not run.

With ample stock, for 30 s:

| Design | Committed | p50 (s) | p99 (s) | Snapshot p50 / p99 (s) | Vanished that commit |
|---|---|---|---|---|---|
| **Shared locks** | 100% | 1.20–1.21 | **1.50–1.51** | 2.4–2.5 / 2.9–3.5 | 0 |
| 64 stripes | 57–59% | 11.7–12.5 | infinite | 3.6–3.8 / 8.8–12.0 | 63–65% |
| 256 stripes | 100% | 1.06–1.07 | 4.6–4.8 | 3.1–3.2 / 5.0–8.5, not atomic | 67–71% |
| 1,024 stripes | 100% | 1.01–1.02 | 3.0–3.3 | 1.9–2.0 / 3.4–4.3, not atomic | 80–81% |
| Combiner | 19–23% | infinite | infinite | 0.8–1.0 / 2.2–2.8 | 18–23% |

A sell-out of 1,000 units, for which the arrivals alone need 10 to 15 s. The load lasts 40 s, or 70 s
for the combiner. No design answered "sold out" before a snapshot that still showed stock.

| Design | Last snapshot with stock (s) | Refused as contended or overloaded while stock remained | "Sold out" answer, p50 / p99 (s) |
|---|---|---|---|
| Shared locks | 39 in one run; 3 and 4 units stayed unsold in the others | 1,067–1,728 | 15.1 / 18.2 in one run; never in the others |
| 64 stripes | 28.5–32.5 | 1,128–1,570 | 0.9–1.2 / 16.5–17.0 |
| 256 stripes | 18.5–23.5 | 30–695 | 1.0 / 2.2–15.1 |
| Combiner | 62–69.5 | 3,336–3,966 | 0.4–20.1 / 13.8–20.2 |

| Design | Promises |
|---|---|
| Shared locks | All five, for the counter as one record. |
| Striping | All five for each stripe. The counter has no version of its own. A snapshot holds 64 records, so a larger counter cannot be read atomically, and a scan that races with a move can report "sold out" wrongly. An upper bound would need a second escrow. |
| Combiner | 1, 2, 3 and 5, but one version covers many bookings. Not 4: the receipt belongs to the batch, so a booking has no outcome to resolve, and its retry could apply twice. |

Shared locks stay. They alone meet the 3 s p99, and they need no stripe count chosen in advance. A
stripe commits about once a second like any record, so the largest counter that can be read
atomically, 64 stripes, cannot carry the load. A batch must include its bookings' other records, so
it holds about 15 bookings, and the combiner commits about 15 a second. Combining would pay only for
updates that touch nothing else.

**Shared locks lost the sell-out**, as of commit 4abb898. Near the bound most bookings and most
snapshots of the record timed out. Vanished coordinators are not the cause: with none, one run still
had stock after 38.5 s and refused 1,856 bookings before that.

Each owner admitted the claims that reached it first, so with few units left the seven owners
admitted different claims and none had a quorum. An owner now leaves younger claims out of its
admission test, and all owners admit the oldest. Over three seeds with 25 s of load, all 1,000 units
were sold and 7 to 53 bookings were refused while stock remained. Ordering by attempt instead of by
transaction measured the same and was dropped. The end of a sell-out stayed slow: a snapshot showed
stock after 24 s, and the median "sold out" answer took about 10 s. The next section removes that.

## The escrow queue

The cause was the retry. An update that did not fit read a snapshot, found stock, and locked again
with its old priority. Owners leave younger claims out, so they granted it beyond the stock. It then
waited for the younger claims, and those failed their confirmation because of it. The waiting
bookings grew by 100 a second, so an older one nearly always arrived before a commit, and their locks
held the snapshots that the retries needed.

An owner now separates two refusals. `GUARD` means that the update breaks its guard on the commits
that the owner knows, and the coordinator reads a snapshot as before. `ESCROW_FULL` means that only
pending updates are in the way. The coordinator then abandons, and waits in the `EscrowQueue` of each
owner with no lock. Owners admit the oldest waiters that fit beside *all* locks, so a retry displaces
nobody, and they count older waiters against a new lock, so a newcomer cannot pass them. When one
owner's commits break a waiter's guard, the waiter reads the snapshot.

**Safety is unchanged.** The queue only withholds grants and times retries. An attempt still commits
only after the check of the claims above, and `guard` still needs a snapshot. In `Guarded.tla` an
owner may grant any shared lock or none, and an attempt may abandon at any time, so the model already
contains every behavior of the queue. Losing the queue in a handoff costs one retransmission.

The `sell-out` profile with `--guarded`: 1,000 units, 100 bookings/s for 30 s, and a third of the
coordinators vanishing, so the arrivals alone need about 15 s and the last commit 1 s more.
Simulator, scale 0.03, seeds 1 to 3, with no violation. A "sold out" answer is timed from the
sell-out, or from the booking's start if that is later.

| Option | Sold out after (s) | Refused while in stock | All sale bookings, p50 / p99 (s) | "Sold out", p50 / p99 (s) | Snapshots of the stock, p99 (s) |
|---|---|---|---|---|---|
| Snapshot, backoff and retry | 36, after the load had ended; 3 units unsold in one run | 538–991 | 9.7–18.5 / infinite | none during the load | infinite |
| Escrow queue | 17.3–20.0 | 0 | 1.31–1.44 / 3.5–5.2 | 0.58–0.59 / 1.06–1.12 | 4.1–6.0 |
| **Escrow queue, exact claims at once** | 17.4–18.0 | 0 | 1.05–1.06 / 3.3–3.8 | 0.58–0.59 / 1.01–1.05 | 3.6–4.7 |

A coordinator adds up the summed claims of its owners, which overcounts about five times. Below that
much stock every booking needed another round for the exact claims. An owner that sees this now lists
them at once, which costs 12% more bytes at the client during a sell-out (34.6 against 30.8 kB).

| Rejected on paper | Why |
|---|---|
| Queue the lock requests | A waiter would hold its other records. A younger attempt would wait for an older one at the owners while the older waits for it in the confirmation. |
| Refuse on a quorum of `GUARD` votes, with no snapshot | Saves part of one round trip, since the snapshot starts at the first vote, but needs a second proof of freshness. |
| Admit by arrival | Owners see different orders, which splits the votes for the last units. |

Other loads with the chosen option, at scale 0.007 with one seed. None refused a booking while in stock.

| Load | Sold out after (s) | "Sold out", p50 / p99 (s) |
|---|---|---|
| 1,000 units, no vanishing coordinators | 12.1 | 0.58 / 0.92 |
| 10 units | 3.4 | 0.57 / 1.07 |
| 100 units, 400 bookings/s | 5.1 | 0.61 / 1.05 |

A balance that stays near its bound gains too. With 100 transfers/s of up to 100 in both directions
on a balance of 500, 67% of the bookings were answered, at a median of 10.4 s. Now all are, at
1.9 s, with a p99 of 4.8 s.

Loads that seldom reach a bound through pending updates are unchanged. Booking p99 in ms, seeds 1
and 2, measured before the exact claims:

| Profile | Before | With the queue |
|---|---|---|
| `hot-record --guarded`, the one record, scale 0.03 | 1,481; 1,475 | 1,468; 1,483 (1,503; 1,456 with the exact claims) |
| `skewed --guarded`, scale 0.05 | 1,351; 1,425 | 1,336; 1,432 |
| `standard --guarded`, scale 0.05 | 1,367; 1,458 | 1,376; 1,499 (seed 2 with the exact claims: 1,454) |
| `standard`, scale 0.05, seed 1 | 2,135 | 2,135 |

**Real nodes.** `quorate bench --profile sell-out --guarded --scale 0.007 --duration 30s` ran four
times on 7 node processes, on a 32-core machine that other jobs kept busy.

| Version | Load average | Result |
|---|---|---|
| Escrow queue, 2 client threads | 47–74 | **Collapsed.** The load generator lagged by 2.8 s and the nodes dropped 26 datagrams a booking. 660 units were sold, 1,369 bookings were refused, and 599 transactions settled late. No other rule was violated. |
| Escrow queue, 4 client threads | 33–43 | 1,000 units in 23.2 s, no refusal while in stock, "sold out" in 0.69 / 1.07 s, no violation |
| With the exact claims at once, 4 client threads | 33–36 | 1,000 units in 18.9 s, no refusal while in stock, "sold out" in 0.61 / 0.90 s, no violation |
| The same with load shedding | 29–31 | 1,000 units in 18.7 s, no refusal while in stock, "sold out" in 0.60 / 0.92 s, no violation |

Each of the 7 owners uses about half a core for this load. The lists of claims grow with the number of
pending updates, so owners that are short of CPU get more work as they fall behind.

## At full scale

`skewed --guarded` ran once on 1,000 real nodes, on the 80 machines of the [hour](full-scale.md#the-hour),
at 6cc67b4, for 60 s after 15 s of warm-up. **It overloaded them**: 62.7% of the bookings were
answered, and the rest were refused as unavailable. It was still improving at the end, with 95% answered
and a median of 0.82 s in the last second. No safety rule was violated. Two orphans from the first second of the
warm-up, when almost every call timed out, still had no receipt at 30.1 s.

Wrong guess: that a profile with no read round would be cheaper than `standard`, which those machines
carry at 84% of their CPU. The nodes sent 654 datagrams per booking, with the overload's own share.

- The profile adds one snapshot for each booking.
- A guarded coordinator delegates only after the decision shard has answered it, which R9 needs for a
  refusal. So 19% of the vanished ones committed, against 82% under `standard`, and each other one
  cost a recovery and an abort.
- The load started as a step, on cold compilers and empty key caches: 66 key agreements per booking.

The simulator, which charges no CPU, ran the same size for 20 s and answered every booking. It gave
588 / 1,348 ms for `skewed` and 593 / 1,364 ms for `standard`, so the skew itself costs nothing up to
p99. At p99.9 it does: 7.6 against 1.5 s. A run on more machines was not made.
