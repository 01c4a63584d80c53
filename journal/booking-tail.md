# The tail of a booking

## Problem

With locking reads, the model predicted a p99 of 1.37 s for `standard`. The simulator gave 1.47 s, and
15 real nodes 1.58 to 1.70 s. `app` was slower than with release 0.1.0, and `harsh` took over 3 s.

## Method

A temporary hook printed every message of each slow booking at its client, in the simulator and on
real nodes. Times are in ms. Unless a table says otherwise, runs are simulated and have no churn: one
dead node of 50 prevents the unanimous proof of `ABANDON` in 14% of the shards, and alone raised one
seed's p99 from about 1,490 to 1,689. One seed's p99 varies by about 40 in `standard`, 100 in `app`
and 500 in `harsh`.

A booking meets a rival that started within 50 ms of it with a probability of 1%. So p99 is the time of
three rounds: the rival's two, and the booking's own commit.

## The two gaps

**Model to simulator: the lock check.** The model has none. A waiter first saw its rival's change about
190 ms after it was sent, and its check then took a quorum round trip. It ended about 100 ms after the
proof of the commit.

**Simulator to real nodes: fragments.** A proposal has 0.7 to 2.4 kB, so most take two or three
datagrams, and the transport ignored a message that was still in transfer. A waiter's second copy and
the first retransmission did nothing, and a lost fragment waited for the transport's timer of 1 s. The
simulator has no fragments without `--datagrams`. Injected delays also waited for a node's batching
window. Both were fixed at the same time, so real nodes do not tell them apart, and the simulator
credits the fragments with only 10 to 30 ms.

| Change, on `standard` | Run | p99 before, after | p99.9 before, after |
|---|---|---|---|
| One check for recent versions and for those above the read bound | Scale 0.02, 100 s, seeds 1 to 3 pooled | 1,465, 1,475 | 1,935, 1,985 |
| **The writer starts its waiters' checks** | The same | 1,475, 1,375 | 1,985, 1,755 |
| A repeated short message repeats its fragments | Scale 0.015, 60 s, `--datagrams`, mean of 18 seeds | 1,373, 1,363 | 1,774, 1,731 |
| Round 2 is sent twice only after a long wait; saves 2 kB | The same | 1,373, 1,363 | 1,799, 1,731 |
| All these, the deadlock rule below and the batching window | 15 real nodes, seed 1, 90 s | 1,640, 1,412 | 2,129, 1,618 |

The first row gains nothing here. It matters where functions read in two steps.

| Rejected | Why |
|---|---|
| Check only before a result is reported | A discarded execution could read one commit and miss an earlier one. |
| The writer states that all its versions precede its start | Its function runs later, and may act on a commit that the waiter misses. |
| With a waiter, suspect a coordinator after 70% of the recovery delay | p99 of `standard` 1,363 to 1,336, but that of `app`, whose links stall, 2,609 to 2,653. |

While merging the two checks we found that the early one also started for a writer that still lacked
votes. Only the read bound had covered that. It now waits for such a writer's first accept.

## `app` and `lending`

Normal links, p50 / p99. Rows with 3 seeds are means of seeds 1 to 3, at scale 0.02 unless stated.

| Change | Seeds | Before | After |
|---|---|---|---|
| One check, and a read bound of 2/3 of a round trip in place of 3 | 3, before at scale 0.05 | 1,231 / 2,958 | 1,199 / 2,751 |
| The writer's checks, the deadlock rule, the exact first round trip, and the faster votes of [guarded-updates.md](guarded-updates.md); not timed apart | 3, 18 | 1,199 / 2,751 | 1,192 / 2,583 |
| A function may hold its locks for 3 recovery delays, not 2 | 18, 12 | 1,192 / 2,583 | 1,185 / 2,535 |
| A client learns the time and a small map when it connects | 12, 2 | 1,185 / 2,535 | 1,120 / 2,473 |
| A padded request for the map, and no new attempt while the queue moves | 2, 3 at scale 0.015 | 1,120 / 2,473 | 1,118 / 2,460 |
| **Declared writes**, which `app` does not use | 18, 12 | 1,192 / 2,583 | 1,138 / 2,322 |
| **Declared writes** in `lending`, before the faster votes | 1 at scale 0.015, 3 | 1,026 / 2,045 | 849 / 1,354 |

- The high read bound had put every vote that followed a read lock below the read mark, and so into a
  confirmation and ballot 1.
- A new client on a slow link discarded its first round-trip sample, took itself for fast, and held
  read locks for 3 to 5 s. With the exact sample it reads without locks. That costs it time: the p99 of
  first bookings, which slow links set, rose from about 8 to 10 s.
- The map's reply exceeded the amplification limit, so it took two round trips, and half of the first
  bookings with two steps looked a route up.

For a declared key the owner chooses the mechanism, because only it knows how busy the record is. A
client that decided after its read would already have put an exclusive lock on a record with 100 updates
a second. Releasing the attempt after a skip would cost a round trip, so a vote replaces the read lock.

| Rejected | Result |
|---|---|
| A recovery delay of at most 700 ms for slow clients | p99 2,535 to 2,609, and p99.9 4,021 to 4,698 |
| In a cycle of two, the reader gives way to the proposer at any age | p99 2,460 to 2,404 on 3 seeds, which is within their spread, and up to 11% fewer commits under dense overlap |

What remains in `app` is mostly that cycle: one booking reads an item and adds to its counter, and
another reads both. Declaring the counter removes it.

## Stalls on contended keys

24 clients in a closed loop on 12 accounts, 3 nodes and links of 1 to 8 ms, for 8 to 10 s, one seed.

An append that waited for an earlier one sent no wait notice. A cycle through that wait ended only at the
limit for long waits, after 1.65 s, and two in a row made the stall of 3.5 s. The switch to optimistic
calls on local networks had been built against the throughput that this cost, and itself starved a call
for its first 1.5 s.

| Load | Rule | Commits/s | Median | Maximum |
|---|---|---|---|---|
| Puts only | Direct cycles, a timer, and the optimistic switch | 85 | 189 | 1,748 |
| | Without the switch | 129 | 176 | 694 |
| | **Give way between two older attempts** | 127 | 182 | 623 |
| Puts, adds and appends | Direct cycles, a timer, and the optimistic switch | 53 | 175 | 3,879 |
| | The new rule, with notices of appends after two recovery delays | 60 | 368 | 1,332 |
| | **With those notices at once** | 66 | 361 | 1,024 |

The median rose because calls now finish about in the order of their age.

## `harsh`

Its tail is large values. Such a booking downloads, uploads and votes under its locks, for about 2 s, and
its waiters inherit that. The run has only the 20 records at 0.5 bookings/s, at scale 0.015 with
`--datagrams` and churn, for 50 s.

| Build | p99, seeds 1, 2, 3 | p99 on the 20 records |
|---|---|---|
| Before | 2,690, 2,872 | 3,663, 3,747 |
| The coordinator tells the learner of its commit | 2,473, 3,280, 2,922 | 3,019, 6,134, 7,881 |
| Round 2 overlaps with the forwarding of the value | 2,276, 2,512, 3,292 | 4,399, 11,433, 10,536 |

Neither change exceeds the spread of the seeds. The second shortens a large booking by about one round
trip; the first was kept because it costs one datagram. One of the 20 records has 32 kB, so its locks are
held about 70% of the time, and it sets the last column: in seeds 1 and 2 of the last row, every one above 5 s
was on it, with up to 7 attempts. Its waiters gave up their position after 3 recovery delays. They now keep it while the queue moves.

## Traffic

Messages of one booking at its client, 200 simulated nodes, without datagram headers:

| Message | Count | kB |
|---|---|---|
| Read locks; their grants | 44; 44 | 9.3; 16.7 |
| Writes; their acknowledgements | 28; 27 | 12.7; 1.9 |
| Proposals; accepts | 6; 10 | 10.0; 1.0 |
| Progress, subscriptions, checks and outcomes | 43 | 2.8 |

With headers, padding and credentials that run had 69 kB. A waiter now repeats its read only at the
contended key's owners, which should save up to 8 of those 44 requests. Each value still crosses the link
21 times: from 7 owners, to 7 owners, and to 7 decision owners. 50 kB needs a proposal without values,
from which recovery could not push them, or values from fewer owners. Neither was built.

## Result

Real nodes on 8 cores at 4f705520, with `-XX:TieredStopAtLevel=1`, for 45 s after 8 s of warm-up. Each p99
rests on about 13 bookings.

| Profile | Scale | Seeds | p50 | p99 | p99.9 |
|---|---|---|---|---|---|
| `standard` | 0.015 | 6 | 857 to 891 | 1,439 to 1,518 | 1,800 to 2,313 |
| `lending` | 0.015 | 3 | 853 to 864 | 1,232 to 1,339 | 1,577 to 1,737 |
| `app`, normal links | 0.015 | 6 | 1,159 to 1,210 | 2,329 to 2,767 | |
| The same with declared writes | 0.015 | 3 | 1,127 to 1,149 | 2,262 to 2,413 | |
| `burst`, from second 5 | 0.01 | 3 | 871 to 882 | 1,664 to 1,721 | 1,974 to 2,670 |
| `hot-record`, the other bookings; 2.0 to 2.3 commits/s on the record | 0.01 | 3 | 877 to 906 | 1,635 to 1,882 | 1,932 to 4,598 |
| `harsh`, just before 50d9d84c, for 60 s | 0.015 | 1 | 939 | 2,513 | 3,560 |

That run of `harsh` is a good one. The simulator gives the same build 2,862, 3,447 and 2,928 at that scale,
and 2,532 and 2,733 at scale 0.05, where the busy records are a smaller share of the load.
