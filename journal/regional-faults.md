# Faults that take a quarter of an aged network

## Problem

On 400 real nodes, `regional` ended with 87 violations and 10,502 locks. After its 30% kill, 70% of the
bookings committed, and half of the shards stayed off their target for minutes. The simulator holds a
hundredth of the outcomes and charges no time for a page, so it showed nothing. A run on 100 nodes did,
in its logs of activations and its status every 10 s.

## Causes, and what each change gained

All figures are from single runs on virtual machines of 8 cores with about 8 nodes each.

| Cause | Change | Before | After |
|---|---|---|---|
| A substitute could defer old outcomes in its first epoch only. The next handoff, even for a watermark, left it joining until it had copied 1,500,000 rows. Its sources were sealed, so those pages had the blocking priority, and starved every repair and resumption on both sides. Moves copied everything first | A copy itself defers them when it finds many missing; the driver only insists on a majority | A resumption took over 60 s, and an owner joined for 150 s | 100% committed from 10 s after either fault |
| A page of 7,000 outcomes was parsed and merged in one task | Blocks in stored form, one to a task | RSS up to 407 MiB | 189 MiB, with the row above |
| Each outcome was an entry in the overlay | A block is one replaced range | 3.6 us a row on the event loop and 3.7 in the checkpoint | 1.7 and 1.0; RSS up to 160 MiB |
| After 6 s a second owner staged its own plan, with other substitutes | It waits 30 s while it gets the first one's requests | 45 adopted ballots in 107 handoffs | 2 in 185 |
| A source whose congestion window had yielded kept four pages for 20 s; the others had finished in 4 | Idle sources take them over | | Not measured by itself |
| A backfill had 12 pages in flight, at 1.3 to 4 s each | 26 pages | 50 to 100 s a shard | 24 to 78 s, with C2 |

An owner without old outcomes also refused to serve records. If one of four others failed just after an
election, the shard stopped although six owners ran. That was found by reading, and has a scenario test.

## Locks whose decision shard is lost

A fifth of the coordinators vanish with read locks and no answer. If the ID's shard has no quorum, nobody
can prove that the attempt never proposed, so its keys stay locked. With a fraction `d` of the shards lost
for `t` seconds, that blocks about `0.04 * d * t` of the other bookings, which matched the runs.

| Option | Verdict |
|---|---|
| Clients choose a live shard | One booking in 13 s tells a client too little |
| Every booking asks first | A third round trip, always |
| Owners refuse IDs of shards that they know to be lost | An owner meets each lost shard about twice in 30 s |
| A commit also needs its writes' acknowledgements after a recovery, so read locks may expire | Another commit protocol; not built |
| **An owner that knows of any lost shard lets each attempt hear from its quorums first** | Built. One more round trip, during the outage only |

The first trigger was three attempts overdue for 2.5 s. Ordinary handoffs set it off, and the median rose
from 0.93 to 1.28 s for several seconds. It is now a read of the receipt that gets no quorum.

Attempts in flight at the fault remain, about `0.15 * d` of later bookings, and as many again until the
owners notice. Those that have proposed are in doubt under any two-phase commit. So 99% is out of reach
when a 30% kill takes 13% of the shards. In a network where few nodes hold such a lock, few notice.

## Wrong guesses

- **Shed route lookups.** They were a symptom: nothing was changed there.
- **The check at the start.** It costs 0.6 us a row, or 3 s. The rest of a restart's 4 to 14 s is a new JVM
  on a busy machine.
- **That CPU limited a backfill.** Halving its cost changed nothing; the window did.
- **That the final delta is worth shrinking.** A handoff takes 1.6 s from its election to an active quorum,
  of which about 0.7 s is the pause, and 0.4 s its minimum.

## The checker

A partition used to postpone every deadline, the observer resolved an ID after 35 s even during an outage,
and IDs with no request were not timed. With those closed, one run had 96 late settlements. The 20 that the
report lists had gone silent 2 to 5 s after their start, which is when a coordinator releases its locks for
lack of a quorum. Nobody knew such an ID afterwards. Now the release says that no decision quorum has
answered, and the record owners report the ID once one does. The run on 400 nodes came before that, and
its checker excused those IDs.

## Runs

All had `--warm-up 20s` or more. Percentages are of the bookings whose records all had a quorum, during
the partition and the kill. Every run from the third on committed 100% from 10 s after each fault.

| Build | Profile, nodes, machines | Violations | Result | Highest RSS, MiB |
|---|---|---|---|---|
| dcbfdc4 | `regional`, 400, 50 | 87 | 96.5% and 77%; 70% afterwards | 360 |
| da1d1ec | `regional`, 100, 12 | | 85% after the kill | 407 |
| Before the last two changes of the table | `regional`, 100 | The 96 above | 100% and 97.8%; then p99 2.4 and 2.9 s | 160 |
| a0bd168c | `regional`, 400, 40 | 1 | 98.7% and 92.8%; then p99 3.5 and 4.5 s | 197 |
| With C2 | `aged`, 10% killed at second 90, 100, 13 | 0 | p99 1.8 s, and 3.0 s in the worst 5 s; 7 owners after 40 s | 155 |

`quorate check` took 86 s and 11 GiB on 8 cores for 5,417,412 transactions, made of 143 copies of a
simulated history of `regional-long`.

## Unsolved

- **The one violation.** Its coordinator vanished with its first lock requests, as shards moved back after
  the partition. An owner granted a lock, and there was no receipt 35 s later. Owners shed requests in that
  run. Four simulations with about 48,000 such coordinators did not reproduce it. Their one late ID
  was the observer's error: only partitioned nodes knew it, and it settled 3 s after they returned.
- **All outcomes in 5 minutes.** A backfill starts after 100 s, so that a short outage causes none, and
  most ended 150 to 230 s after the 10% kill. Later moves added owners without outcomes, and began that
  wait again.
