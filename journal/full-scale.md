# The full-scale runs

## Problem

Run `standard` on 1,000 real processes, and find the load at which p99 breaks. The current figures
are in [docs/performance.md](../docs/performance.md). The first runs used commit 625e49b on 125
machines, for 300 s: 1,077 / 2,590 / 4,046 ms, 29% of a core and 87 kB on the phone.

## What happened

- **The first run never finished loading.** The bulk load made every shard look busy, so all of them
  split at once and the copies stalled the load. A shard now splits for load only when the load
  lasts. The second run loaded 5,000,000 records in 29 s.
- **Wrong guess: that the simulator's 996 / 2,151 ms would carry over.** Real nodes gave 1,077 /
  2,590 ms. On one 32-core machine with 100 nodes, three runs gave 1,044 to 1,092 ms and 2,463 to
  2,760 ms, so the gap does not come from the network's size. The likely causes, not separated, are
  batched wake-ups (up to 4 ms at each hop and each injected delay), syncs and CPU queues.
- **Wrong guess: that CPU per booking would stay at the 36 ms of 10 nodes.** It is 95 ms. With 10
  nodes a booking's shards share owners and their messages share datagrams: 177 are sent, against
  557. A client also rarely meets the same owner twice, which costs 24 key agreements per booking.
- **p99 does not break at one load.** The medians of its per-second values were 2.54, 2.90 and 3.46 s
  at 3,000, 3,600 and 4,500 bookings/s. Attempts per booking rose from 1.10 to 1.15.
- **The benchmark's clients downloaded the shard map, which the public API could not do.**
  `QuorateClient.fetchRoutes` now does.

## Overload

Seven nodes at 300 bookings/s on a machine that other work had saturated committed 53% to 96%, and
about 500 vanished coordinators' transactions settled after more than 30 s. Overloaded nodes mostly
let calls time out instead of refusing them early. The comparison with etcd therefore ran at 90
bookings/s. At 300 bookings/s, one run of etcd alone gave 2,046 / 5,465 ms.
[Load shedding](overload.md) came afterwards. [Load shedding](overload.md) came later.

## The hour

The hour ran once, at d8d470d, on 80 machines, which the [cut in datagrams](datagrams.md) had made
possible: 377 per booking and 74 ms of CPU, against 557 and 95. A rehearsal with 160 nodes on 13
machines had predicted 378 and 79 ms. Checking the history took 213 s on 8 cores.

- **Booking p99 was 2.68 s, against 2.59 s before.** The machines were busier (84% against 77%), and
  the simulator shows a longer tail with fewer datagrams. The two were not separated.
- **Wrong guess: that a tenth of the machines would take some shard's majority.** The chance was
  about 44% for each fault. Neither did, so the hour says nothing about a lost quorum.
- **Two of 3.6 million orphans got no receipt.** Each client finished its read as the partition
  began, so only owners on its own side could grant its locks. Those owners were replaced during
  the minute. An owner asked about an orphan for 15 s from the grant, or while it held the lock in
  an active role, so it stopped as soon as it learned of its replacement. The 15 s now run from the
  last time that it held the lock. This cause is inferred from the history, as the nodes kept no
  trace. `settlesOrphanKnownOnlyToReplacedOwner` fails without the change. Its first version passed
  anyway, until it waited for the role to end and kept the node from being appointed again. That
  fix was incomplete; see [orphans](orphans.md).

## A smaller hour

The hour was repeated at c84a9eb at scale 0.03, as 10 shares in network namespaces of one machine: 30
nodes, 150,000 records and 90 bookings/s. A tenth of the nodes was cut off for 61 s at minute 15, a
tenth was killed at minute 30 and answered again 36 s later, and four tenths were cut off for 61 s at
minute 45. A kill keeps the page cache, so this says nothing about syncs.

The checker found no violation in 328,500 transactions, and could not decide the deadline of 98
orphans. Outside the faults everything committed, with 1.06 / 2.63 / 4.23 s at p50 / p99 / p99.9.
Other work kept the machine's cores busy, and its host withheld up to a third of their time.

| Minute | 5 | 25 | 40 | 59 |
|---|---|---|---|---|
| Booking p50 / p99, s | 1.00 / 2.27 | 1.15 / 3.29 | 1.06 / 2.45 | 1.05 / 2.26 |
| Mean node memory, MiB | 103 | 109 | 108 | 109 |
| Disk growth per booking so far, kB | 2.6 | 2.7 | 2.7 | 3.0 |

Memory rose with the first partition and then stayed level. The disk figure rises with each fault
and falls between them. Again no shard had its majority on the smaller side. At the rate of the full
hour, a run of this size would show 0.06 late orphans, so it does not confirm the fix.

## Next

Repeat the hour at full scale, on enough machines for `skewed --guarded`, and with a fault that takes
a majority. Let guarded coordinators delegate with their lock requests, so that their orphans commit
instead of costing a recovery and an abort.
