# Where the time goes with the staged commit

## The question

On 50 nodes the staged commit takes 0.93 s at the median and 1.6 to 1.8 s at p99. At fff348e9, p99 was 1 s higher on 1,000 nodes than on 50, for no known reason.
One machine holds only 50 real nodes, so these questions need the layout of [the earlier table](time-table-fff348e9.md):

1. What is p99 on 1,000 nodes, for `standard` and for members, and what did the slowest 1% wait for?
2. Does latency still diverge at 4,500 bookings/s, and where do the bookings then wait?
3. Do late settlements remain after a mass kill, now that client shares follow the outages?

## At 2ee5f79e

The method is unchanged: seed 7301, a warm-up of 40 s, C1 on the nodes, and one run of each profile. The reports are in [benchmarks/results](../benchmarks/results). The machines' shares are those of the whole run.
The two runs took 240 core-hours.

### `standard` at 3,000 bookings/s

| Phase | Limit: median; 99% | Half | 90% | 99%, or last | Node machines: computing / kernel / disk / withheld / idle, % | Why the last were last |
|---|---|---|---|---|---|---|
| **A booking** | 0.89; 1.04 s | **0.96 s** | 1.26 s | **2.03 s** | 30 / 22 / 5 / 8 / 36 | Of 1,324: a chain of rivals 374, admission 312, a second attempt 210, an orphan 176, one live rival 116, a slow client machine 105 |
| Until its last read | 0.44; 0.53 s | 0.49 s | 0.78 s | 1.39 s | | The slowest 1% spent a median of 1.87 s here |
| Its commit | 0.45; 0.53 s | 0.47 s | 0.53 s | 0.65 s | | |
| Nodes join | | 67 s | 68 s | 70 s | 20 / 9 / 0 / 6 / 66 | The eligibility delay |
| Records load | | 26 s | 27 s | 29 s | 47 / 25 / 3 / 5 / 20 | Client machines with 22% withheld |
| Clients fetch routes | | 22 s | 23 s | 24 s | 7 / 6 / 0 / 3 / 83 | |
| Audit | | 6 s | 8 s | 10 s | 24 / 13 / 0 / 12 / 51 | Client machines with 26% withheld |

These are the 132,353 commits of the first 66 s; the first 60 s give 0.96 / 2.04 s, against 1.23 / 3.32 s at fff348e9. All bookings committed, with no violation.
A booking cost the nodes 71 ms of CPU, 212 datagrams and 27 key agreements. A datagram waited 12 ms for its batch and 6 ms in the queue, and a sync took 7 ms.

To reach a p99 of 1.5 s, the 4.0% of the bookings above it have to become 1%:

| Bookings | Share | p50 / p99, s | Above 1.5 s, % of all |
|---|---|---|---|
| No rival | 74% | 0.94 / 1.22 | 0.20 |
| One rival that commits | 10% | 1.06 / 1.69 | 0.62 |
| One orphan | 3.2% | 1.07 / 2.08 | 0.27 |
| Several rivals, or one that waits itself | 8.2% | 1.17 / 2.5 | 1.33 |
| Asked for admission, or had such a rival | 1.7% | | 0.74 |
| Started over 100 ms late | 1.5% | 1.16 / 2.11 | 0.23 |
| A second attempt | 0.6% | 2.2 / 5 | 0.60 |

- **Rivals.** A waiter has its record 0.58 s after the round 2 of a rival that knew of it, and 0.68 s otherwise. One rival that starts at the same time thus costs 0.49 + 0.58 + 0.47 = 1.54 s, which is already above the target.
- **Admission.** Brief stalls of single machines set limits, after which clients ask first for 30 s. Only 35 calls were deferred.
- **Late starts** come about 100 at a time, as if one client machine had paused for most of a second. Its 1,700 clients share one heap, so the collector is the likely cause.

### 4,500 bookings/s for 40 s

Latency no longer diverges: 1.02 / 2.73 s from second 5 of the burst on, with no rise and no refusal. Admission was the main cause for 44% of the slowest 1%, and a chain of rivals for 35%.

### Members, with mass kills

| Period | Committed | p50 / p99, s |
|---|---|---|
| No fault, 50 s | 100% | 1.18 / 2.48 |
| 116 nodes down; bookings with their quorums | 99.99% | 1.39 / 4.92 |
| 284 nodes down | 65%, falling to 32% while they restart | |
| 25 s after they all answered again | 99% | 2.2 / 7.9 |

Slow client machines, two with over 40% withheld, were the main cause for 41% of the slowest 1% without a fault. One node reached 348 MiB.
**The checker reported 77 late settlements,** some from the warm-up, and no other violation. Two faults of the benchmark showed: latency rose some seconds before each kill, and the second outage counted every shard as lost.

## The next questions

Admission, placement, repair and the waits on a key have all changed since that run.

1. What is p99 now that a stall sets no lasting limit, and do the clients' collectors explain the late starts?
2. Does 4,500/s hold for 3 minutes, and where is the knee?
3. Do members' IDs all settle after a mass kill, and do bookings with their quorums commit?
4. What does a booking through a procedure take?

## At f7f5b05d

The layout is the same, with one run of each row. This build had the [lazy directory sync](lazy-directory-sync.md), which was later removed, and preceded the rule that only a quorum refuses a call.
Some machines had 29 to 52% of their time withheld. The fourth question stays open: its run was used to repeat `standard` with another collector.

The clients' parallel collector paused for 0.2 to 1.3 s about every 15 s. Phones share no heap, so that tail is the load generator's. But the earlier tables include it, and **only the first column is comparable with them.**
The two columns are separate runs, so their difference includes that of the machines.

| `standard`, bookings/s | Clients with the parallel collector | With ZGC |
|---|---|---|
| 3,000 | 0.98 / 2.41; 99.98% commit | **0.97 / 1.75;** 99.99% |
| 4,500 | 1.03 to 1.05 / 3.2 to 3.3 in each of 3 minutes; 99.8 to 99.9% | 1.00 / 2.89 for 41 s; 99.99% |
| 6,000 | 1.30 / 6.4; 99.3% | 1.21 / 8.2; 99.3% |
| 7,500 | 77% commit, and refusals take a median of 2.3 s | |
| Violations | 2 late settlements | None |

So the knee is near 6,000 bookings/s. With the same collector, p99 at 3,000 is worse than the 2.04 s of 2ee5f79e; one run of each cannot tell the builds from the machines.

### `standard` at 3,000 bookings/s, with ZGC

| Phase | Limit: median; 99% | Half | 90% | 99%, or last | Node machines: computing / kernel / disk / withheld / idle, % | Why the last were last |
|---|---|---|---|---|---|---|
| **A booking** | 0.89; 1.04 s | **0.97 s** | 1.22 s | **1.75 s** | 31 / 21 / 3 / 10 / 35 | Of 1,195: a chain of rivals 732, an orphan 255, one live rival 106, admission 61, a second attempt 14 |
| Until its last read | 0.44; 0.53 s | 0.49 s | 0.73 s | 1.26 s | | The slowest 1% spent a median of 1.51 s here |
| Its commit | 0.45; 0.53 s | 0.47 s | 0.53 s | 0.60 s | | |
| Nodes join | | 89 s | 89 s | 93 s | 19 / 9 / 0 / 9 / 64 | The eligibility delay |
| Records load | | 27 s | 32 s | 34 s | 39 / 20 / 2 / 10 / 29 | Client machines with 39% withheld |
| Clients fetch routes | | 19 s | 21 s | 23 s | 8 / 8 / 0 / 13 / 71 | Client machines with 28% withheld |
| Audit | | 6 s | 7 s | 9 s | 25 / 14 / 0 / 20 / 41 | |

These are the 119,491 bookings of the first 60 s whose coordinators stayed, of which 16 were refused. The machines' shares are those of the whole run.
**What stands in the way of 1.5 s:** 91% of the slowest 1% waited for rivals or orphans, and one simultaneous rival already costs 1.54 s. [The options](popular-records.md#what-stands-in-the-way-of-2-commits-a-second) to shorten a turn are rejected so far.

### Members, with mass kills and ZGC

| Period | Committed | p50 / p99, s |
|---|---|---|
| No fault, 50 s | 99.8% | 1.20 / 2.55 |
| 90 nodes down | 99.9% | 1.30 / 3.52 |
| 291 nodes down, and 75 shards lost | 88% of the bookings with their quorums; 48% of all | |
| After they answer again | Normal in 11 to 15 s, but 2 to 3% are refused about 30 s later | |

The refusals without a fault were [those of single nodes](admission-control.md#real-nodes). The fullest node had 210 MiB, and a booking cost 84 ms of CPU.
**The checker reported [62 late settlements](bugs/members-settle-late-at-full-size.md),** and no other violation.
