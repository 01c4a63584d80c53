# Waiting for admission

[Admission without a standing queue](admission-control.md) has replaced its ageing ranks and its limiter.

This replaces the client's side of [load shedding](feedback-loops.md), and the node's estimate of its capacity.

## Problem

- A closed loop of 256 on 7 real nodes had 57% of its bookings refused. All were shed calls, and none a
  conflict. A refusal took 250 to 500 ms, so refused callers offered more than admitted ones, which kept
  the overload "sustained".
- A shed attempt's release told the decision owners to forget the ID, because aborted receipts for
  all shed calls were too expensive. If the client vanished, that broke promise 4.
- A rejected first round costs each of 7 owners about 7% of a booking in the simulator's model. At 20
  times the capacity that alone exceeds the capacity.

## Method

`quorate simulate` with the CPU model, seed 1, one run each. L is `loopback --scale 0.05 --concurrency 256
--cpu-slowdown 4`. B is that of the earlier entry. The bursts are `standard` on 7 nodes with 210,000
records, 7,000 clients and no vanishing coordinators, `--rate 30 --cpu-slowdown 8`, and 30 s at 510 or
2,010 bookings/s. A closed loop of 150 committed 94/s, so these are about 5 and 20 times the capacity;
the earlier entry's "20x" was 1,200/s. Goodput counts the commits of the bookings that started in the
burst, over 30 s. Those may wait for up to 5 s, so it overstates the rate by up to a sixth.

| Build, each on top of the last | L: commits/s, refused | 5x | 20x |
|---|---|---|---|
| Before | 212, 68% | 68 at 300/s | 26 at 1,200/s |
| Ranks age; a query goes to one owner, which answers for a quorum | 252, 0 | | 0.6 |
| No progress message before the first vote; a silent query keeps the client probing | 252, 0 | 82 | 31 |
| The capacity estimate stops falling while nothing is admitted, and grows linearly | | 86 | 54 |
| Capacity from utilization, and a surge limit at 300 ms of excess | | 106 | 47 |
| The same at 150 ms | | | 72 |

B went from 179 commits/s with 50% refused to 250 with 1.7%. The real closed loop (`loopback --scale 0.1`,
8 cores, 20 s) went from 240/s with 57% refused to 492/s with none, after the first three changes.

With vanishing coordinators and the final limiter, a closed loop of 150 commits 73/s:

| Longest wait for the owners | B: refused | 5x | 20x | Last refusal after 5x; 20x |
|---|---|---|---|---|
| 5 s | 1.0% | 83 | 50 | 4 s; 3 s |
| 10 s, while admission is expected within 5 s more | 0.02% | 92 | 60 | 7 s; 4 s |
| **10 s, after 5 s only within the mean limit** | 0.06% | 85 | 54 | 6 s; 3 s |

Waits of 10 s let the goodput overstate the rate by up to a third.

## Real nodes

`benchmarks/goodput` at 3f208bc2, with 7 nodes on 2 cores under C1 and vanishing coordinators, three runs on a
quiet machine. No run had a violation.

| Load | Commits/s |
|---|---|
| A closed loop of 400, which starts 124 to 140 bookings/s; 0 to 0.8% refused | 84 to 96 |
| 1,000 bookings/s for 30 s, about 7.5 times that | 67 to 75 |

Little committed from second 2 to second 8 of the burst. Refusals ended 6 to 8 s after it, and p99 was
still 3 to 7 s after 10 s. On a shared machine, 640 bookings/s gave 46 against a closed loop's 55. There, 2,600 bookings/s
gave 30 and **5 late settlements**, of IDs from before the burst: waiting aborts started in random order, so the
backlog starved the oldest. A simulated 3,500/s had 14, and none once the oldest went first. With that fix the real run gave 40 and **still 2 late
settlements**. The next section has their cause. `loopback --scale 0.1` on 8
cores, with C2 and other work on CPU cost, committed 997 and 1,039/s and refused none. The `OVERLOAD` fault
test passed with nodes slowed by `-XX:TieredStopAtLevel=3`. An earlier build failed it, with two late
settlements, while other jobs also used the nodes' one core.

## Co-owners first

A temporary trace of each ID's timers, aborts and recoveries showed why IDs settled late. For 15 to 18 s after the
step, datagrams waited for up to 1 s or were dropped, and co-owners had one turn among all clients. The
late ID's abort started on time, at 15.2 s, and stalled. Its lock blocked the receipt, and its recovery waited from
21.9 to 35.6 s behind those of the step, in a window that such a delay shrinks to 2. The observer was not at fault.

Co-owners now get the first 48 datagrams of each batch of 64. The runs are `benchmarks/goodput` with a factor of 65,
`--rate 40 --duration 45s` and C1, two at a time. The generator had only 2 cores and started bookings 4 to 9 s late
at p99, so goodput is rough. The observer polls at 22, 25, 28 and 30 s, so its times are upper bounds.

| Build | Late settlements | Longest observed, s | Traced from the last lock request to the last abort's end: longest, s | IDs above 22 s | Longest wait of a recovery, s | Commits/s |
|---|---|---|---|---|---|---|
| Before | 1; 0 | Over 35; 25.5 | 31.3; 28.4 | 54; 25 | 17.6; 16.4 | 34; 43 |
| **Co-owners first** | 0; 0 | 22.9; 22.5 | 21.6; 20.9 | 0; 0 | 12.0; 14.2 | 34; 42 |
| **The same, without the trace** | 0; 0 | 22.5; 28.4 | | | | 47; 25 |
| Also job windows of at least a quarter of their size | 0; 0 | 25.4; 25.6 | 20.6; 25.1 | 0; 85 | 9.6; 9.7 | 38; 29 |

Larger windows shortened the recoveries' wait but not the settlement, so they were not kept. In a simulated flood
of admission queries, 57 of 60 IDs were late before, and none is now. The margin on real nodes can be small: one
run reached the poll at 28 s. Ordering recoveries by the age of their ID, instead of their submission, is untested.

## Choices

| Question | Options | Choice |
|---|---|---|
| Where a call waits | In the owners' queues it would hold some locks while it waits for others. A published waiting time, which clients apply themselves, hides the demand from the nodes. Neither was built. | At the client, with a rank that falls with age. Bounded concurrency then offers less, and an open loop does not. |
| Whom it asks | One owner's own limit passes everything if that owner is the fastest. | One owner, with the limits that co-owners send it every 200 ms. |
| When it is refused | The current limit is 0 after any pause. | When the mean limit of 3 s is out of reach. |
| Settling shed IDs | Owners could write the aborted receipt on the client's word, but a dishonest client could then split its transaction. One attempt for many receipts needs a register outside the receipt's row. | Ordinary receipts, made rare: a query takes no lock, and an attempt with no grant sends no release. At 20x with vanishing coordinators, 1.2% of the calls needed one. |

## What failed

- **Progress messages** of calls that had no reply yet were the largest part of 68 dropped datagrams a call.
- **Dropping first rounds unread after 200 ms**, by a flag outside the encryption, was tried in the
  simulator. With vanishing coordinators it gave 38 against 32 at 20x, and 53 against 58 at 5x. The
  drops hid the delay from the signal, so more was admitted at the step. It was not kept.
- **A step admitted 260 bookings** in half a second, as their work comes a round trip later. Their
  recoveries then took 10 s. The surge limit admits about 100.
- **A limit that grew with the sixth power of time** overshot into a second collapse.
- **A node far behind reported no delay.** If one batch took over 500 ms, the monitor took the gap for
  idleness, and one sender's share of a batch read as 0 too. All budgets then opened, and with a
  slowdown of 100 the locks of a flood grew from 4,845 to 6,020 in 75 s. With the loop's busy time,
  budgets that recover over 2 s, and a client window that shrinks on silence, they were gone in 30 s.
  This is the likely cause of the fault test's failure under C2.

## Large transactions

Seven real nodes with `-Xmx64m`, beside 40 small commits/s. The machine was shared, so rates vary widely.

- **300 commits of 1 MB in 10 s from 16 clients** evicted each other's pieces: 20 committed, and 101 small
  commits were refused for lack of lock memory. With a queue of uploads at the owners and memory kept for
  small locks, 76 committed and no small one was refused.
- **Five commits that read 64 records of 250 kB** ended all 7 nodes in one run of two: a lock keeps its
  record in memory, and a commit writes an unchanged value again. Those values now count as lock memory.
  Such small heaps refuse the five, and commit everything else.
- **The stall after a burst** is a split by size. Its final delta carries every recently changed value from
  each co-owner, which paused the shard for 1 to 3.5 s. A split now waits while the shard grows by more
  than 1 MiB/s, up to 4 times its size limit. That only moves the stall: with the default heap all 300
  committed, and 11 s after the burst, when the 300 MB split, small commits took up to 10 s on a busy machine.

## Limits

- After a step to 20x, little commits for about 8 s, while each client is rejected once by all owners.
- A caller with more calls in flight than the nodes commit in a few seconds can be refused.
- While the owners have a limit, every call pays a round trip for its query, however few are deferred.
- A refused call with a portable ID still commits an aborted receipt, which is exempt.
- Voted keys use backups at any round trip. A read-and-write booking has none, so it has the 37% that
  they cost on loopback.
