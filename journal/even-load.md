# Even load, and the size of large networks

## Problem

A simulated study of fff348e9 found three limits. A node could own 1.44 times the mean, and a booking gets the lowest admission limit of its shards, so equal machines refused 31% of the bookings with 24% idle.
With 30% of the nodes 5 times slower, 26% failed. And the number of shards followed the nodes, to 16,104 at 40,000, which made everything slow that visits all shards.

## The share of a node

| Option | Result |
|---|---|
| Twice the shards, and a limit of 1.2 | The study's prototype. It doubles the map and the quorums that can be lost, and gives the same maximum at 50, 60 and 1,000 nodes |
| A fixed limit of 1.2 | Rejected on paper. At 150 nodes 3 shards are 1.0 and 4 are 1.34, so every repair would leave a node that nobody can relieve |
| **1.2, or the next whole shard above 1.05** | Chosen. 1,000 nodes: from 1.40 to 1.12. But 150 nodes stayed at 1.34 |
| **A quarter of the shards split at 2.1 nodes in place of 2.5** | Chosen. 150 nodes: 1.17. At 137 nodes the worst had 1.83, because the free parts of the shares were all smaller than its shards |
| **After two searches, any peer that would own less than the owner** | Chosen. 137 nodes: 1.22 when the network has settled, and 1.07 a minute later |

A region of 32 nodes can have a third fewer than the mean, so the 48 closest peers are too few for such a limit. The first owner then looks up random positions: 166 lookups while 1,000 nodes formed.
The limit is still up to 1.31 for about a fifth of the network sizes below 2,150 nodes. Above that, shards are too large for any such bound: at 5,000 nodes, two shards are 1.40.

## Slow and saturated nodes

| Question | Chosen | Rejected, and why |
|---|---|---|
| How is speed measured? | The fastest of many runs of a fixed task, at doubling intervals | The time for each message. An idle node has cold caches and no batches, so it would look slow and stay idle |
| What does a slow node become? | Ineligible, so that it counts neither as the closest peer nor for the mean share | Full: with 30% of such nodes, all others would exceed their shares. Draining: the study's prototype replaced all at once, and 44% committed in place of 74% |
| Which shard does a saturated node give up? | Any but its busiest | The busiest would saturate the next owner, and move for good |
| When does a shard split for saturation? | If it is the busiest of a saturated majority, and an idle peer has room | The study's rule, after 120 s of admission limits: an overload of the whole network would split every shard, and shards never merge |

Wrong guess: that an idle peer has room. With the tighter limit none had, so after two searches an idle peer may exceed its share, and passes on a smaller shard.

## Owners that stay

An owner now stays while it is among the 16 closest. Two consequences were not expected.

- Siblings rely on distance to share their machine's load: 6 of 24 owned nothing. The rule is off where the 16 closest include siblings.
- The halves of a split keep the same owners, so a node has fewer co-owners. The loss of one shard's quorum was then the loss of most of them, which made healthy nodes newcomers and kept returning owners out.
  A node now loses contact only with the quorums of most of its shards. The first attempt left out the co-owners that a majority had declared failed, but the first suspicion precedes that.

The study's third rule, a choice by the history of sessions, is not built. Its own model shows no gain under `day`.

## Retention

Every shard asked every shard in turn. Now the first shard asks all, 32 at a time, and installs its second watermark even if it has nothing to delete. The others ask only that shard.
They already accepted its watermark as the proof, so `Retention.tla` is unchanged. The study's tree was rejected: each level needs a handoff, and 1,024 shards that ask every 20 minutes are no load.

## Measurements

Unless noted, all are simulated, with seed 1 and one run each. Latencies are p50 / p99 in seconds.

`standard` on 60 nodes with 100,000 records, 800 clients and no churn, for 30 s with `--install-routes`. "Before" is 52571f98.

| `--cpu-slowdown`; bookings/s | Build | Committed | Latency | Fullest node against the mean |
|---|---|---|---|---|
| 150 for 30% of the nodes, else 30; 30 | Before | 63.7%, and 5 violations | 2.58 / infinite | |
| | **After** | **100%** | 0.88 / 1.31 | 1.14 among the 42 fast ones |
| 30; 80 | Before | 94.8% | 2.41 / infinite | 1.34 |
| | After | 93.5% | 1.06 / infinite | 1.08 |
| | After, with the later admission rules | 97.3%, with 18% idle | 2.58 / infinite | 1.08 |

Wrong guess: that an even share would end the refusals. Alone it halved the median and refused slightly more. In most intervals of 5 s the busiest node still had 98% or more, with a mean of 76 to 89%,
so equal parts of the key space are not equal loads for 30 s. The rule for saturated nodes needs 2 minutes, and only scenarios have exercised it.

`growth` with 170,000 records, 1,000 clients, 100 bookings/s, `cold_fraction = 0.2` and `prepared = false`, for 20 s after 20 s. Every booking committed, with no violation.
The status and the export are those of a new client on the idle network afterwards.

| Nodes | Build | Booking | Route lookups; all DHT queries, for a booking | `status` | Export |
|---|---|---|---|---|---|
| 5,000 | fff348e9 | 1.59 / 3.05 | 454 queries | Wrong | 350 s |
| 5,000 | 1,024 shards, and the wider export | 1.28 / 2.30 | 9.2; 161 | 8.0 s | 26 s |
| 40,000 | The same | 1.28 / 2.39 | 6.5; 494 | 8.0 s | 26 s |
| 5,000 | Nodes also ask those that hold the map | 1.29 / 2.35 | 4.8; 97 | 8.3 s | 27 s |

The run of 40,000 nodes took an hour of one core and a heap of 42 GB. Its 7,168 owners had one shard each, and an idle node sent 95 B/s.
The queries include the upkeep of the DHT and the joins of the churn, which follow the nodes and not the bookings: at 40,000 nodes the quietest 5 s had 70,000 queries, and the busiest 468,000.
The export moved 102 MB. It misses its target of 20 s, and its phases were not timed.

The target of 25 queries is missed. Of the remaining 4.8 lookups, 4.6 are at nodes that get a route request and lack a current route.
Wrong guess: that clients ask such nodes first after one late reply. A rule against that gave 4.4 and 93, and was dropped.

`day --scale 0.1 --duration 10h` committed all 720 bookings, with 2,542 handoffs and 38 shard-seconds with two owners offline. The estimate for 40,000 nodes is 0.16 lost quorums a year.
It rests on few double failures, and its gain over the earlier 1.5 to 6 follows from 1,024 shards in place of 16,104.

`quorate bench --profile zone-loss --scale 0.05 --duration 170s` ran 50 real nodes on a quiet machine of 32 cores at e9c27c66, with seeds 1 and 2. All bookings committed, in 1.13 / 2.86 and **1.13 / 3.58**,
and the fullest node had 1.12 times the mean. Over 70% of the slowest 1% waited for an orphan or for rivals.

## The prototype's four failed bookings

The study's prototype of fewer shards committed 212 of 216 bookings under an accelerated `day`. A repetition failed the same number, with no lost quorum.
Each was the call of a client that had never reached a node, 25 to 37 minutes into a run whose median session lasts 12, and that got no network time within 20 s.
Such a client knows only the nodes of its invite, so placement had no part in it.
