# Failure detection, choice of owners, and the number of shards

## Problem

At 9fd4c0e one owner judged the others, anew in each epoch, and only by whether they sent anything.
One cut link caused 22 handoffs in two minutes, and an owner that only sent was never replaced.
Laptops that woke took a majority within 4 s. A configuration never shrank, so 4 of 7 nodes that
stopped 25 s apart ended the store. The busiest of 1,000 nodes owned 2.2 to 3.3 times the mean, and a
model of churn gave 4.7 times the shards after a year.

## Failure detection

| Option | Result |
|---|---|
| Any heartbeat resets a counter | The old rule. It misses one-way, slow and lossy peers |
| A score that only timely replies lower, for each peer | Chosen |
| One owner's suspicion evicts | As a mutation: 32 handoffs in two minutes for one cut link |
| A majority's suspicion evicts | Chosen: none |
| Co-owners remember an evicted peer | Rejected: the owner that replaces it does not, and brings it back |
| The peer restarts its own eligibility delay when it loses most co-owners | Chosen |

An idle node used to send to all co-owners every 4 s. It now takes them in turn, and the first to
miss it tells the others. UDP payload sent by an idle node, of 100 simulated: 478 B/s before (from
[scale](scale.md), with larger stores), 232 with that and a slower neighbor exchange (over 1 hour),
and 170 with an idle back-off of reconciliation and rarer lookups (over 2 hours).

## Balance

Rejected on paper: choosing a node's key to fill a gap (departures undo it, and a node would need the
network before it has an identity), ring distance (no better), and virtual nodes (co-owners
multiply). A cap on each node's share needs the network's size, and shards small enough to fit. In a
model of 1,000 nodes, the busiest node against the mean:

| Split above this many nodes a shard | Candidates | Shards | Networks at 1.40 | Worst |
|---|---|---|---|---|
| 5 to 10 | 32 | 214 | 0 of 6 | 2.23 |
| 3.5 to 7 | 64 | 300 | 4 of 8 | 2.23 |
| 2.5 to 5 (**chosen**) | 48 | 425 | 8 of 8 | 1.40 |
| 1.5 to 3 | 32 | 709 | 7 of 8 | 1.67 |
| 3 to 6, and on demand | 48 | 361 | 8 of 8 | 1.40 |

Splitting on demand was rejected because every region is sparse at some time, and shards never merge.
At 700 to 1,300 nodes, 5 of 40 model networks stayed above 1.5 with the chosen rule, two at 2.5.

The simulator gives 1.40 at 1,000 nodes (421 shards, 97% of owners among the 7 closest; 3.34 and 210
before) and 1.39 at 10,000. The price is twice the shards of an old network on its first day.

## A day of laptops

`simulate --profile day --scale 0.1 --duration 24h`: 50 to 150 nodes online, 764 sessions.

| Wait for one failed owner | Mean repair | Shard-seconds with 1 / 2 / 3 owners offline | Lost quorums | Estimate a year, 40,000 online |
|---|---|---|---|---|
| 8 s | 18.6 s | 37,592 / 128 / 0 | 0 | 8 |
| 5 s (**kept**) | 15.7 s | 32,338 / 132 / 0 | 0 | 10 |

All 1,728 bookings committed in both. The shorter wait did not lower the estimate, which rests on a
few dozen double failures. The goal of less than 1 is missed: about 6 s go to detection and 4 s to the
handoff, and the estimate goes with the cube of the repair time and with the number of shards. The
shards grew from 42 to 62 at the evening's peak, which a new network of that size also has, and then
stayed. A full-scale day needs about 4 hours of one core.

### A second failure

Those figures were too good: a simulated quit drained every shard, whereas SIGTERM leaves a shard
that can spare the node. With the real quit, the estimate goes with `T r²`, where `T` is the repair time
of one failure and `r` the time that a shard stays at two. An outage of 9 s must copy nothing, which
keeps `T` above 12 s, so the work went into `r`. A day has too few double failures to compare changes.
These runs use `median_seconds = 720` and `peak_ratio = 1.0` at `--scale 0.05` for 3 hours, about 12
times the failure rate. Each is one run, with an error of about 10% in the second column.

| Build | Shard-seconds with 2 / 3 offline | Mean repair |
|---|---|---|
| With the real quit; it lost a quorum, which inflates its figures | 1,171 / 54 | 16.5 s |
| Lookup at the first doubt; probes of the other owners; a majority's doubt confirms one suspicion; no wait for a doubted owner (measured only together) | 585 / 16 | 13.8 s |
| A small shard with two failures elects before the copy: its staging fell from 2.1 to 0.6 s. The build also had slower lookups | 630 / 14 | 14.0 s |
| A repair waits for the running lookup, and starts no second one | 528 / 0 | 14.3 s |

A whole day at `--scale 0.1` lost no quorum and committed all 1,728 bookings with the second and the
third build. They spent 71 and 51 shard-seconds with two owners offline, for estimates of 3.1 and
**1.5** a year. The accelerated runs scale to 3 to 6, so the goal is still missed. The bookings' p99 is
9 s, probably from routes that are hours old.

What remains of `r` is the detection of the first failure, 6 s or more, and the election. Treating two
doubted owners as failed would save about 1 s, and replace owners after a common pause of 3 s.

## Nodes that return

After an outage of 30% of 80 simulated nodes, the returning nodes had room and took other shards before
their own. After a restart of all, the node count was low for a while, and so all had room. Delaying
every move was rejected, because a new network needs about two moves for each level of splits. A
configuration now names its owners from before a repair, and for 5 eligibility delays moves only to them.

| Handoffs to a peer that was no owner before, after the first repairs | Before | After |
|---|---|---|
| 30% lose power for 30 s | 13 | 0 |
| Then 30% are cut off for 45 s | 32 | 10, all after 160 s |
| Then all restart | 12 | 0 |

The 10 probably follow from the limit on newcomers, which keeps a fourth returning owner out. An outage
above about 10 s still copies records and recent outcomes to a substitute, since it looks like a death.

That limit also made `movesShardsOnlyBackWhileNodesReturn` fail once the first split was delayed by 10.5 s: two shards
returned after 85 s instead of within 75 s, because the network was older at the outage. The preceding commit fails
in the same way at that age, so the test now fixes the age at its earlier 102.6 s. Exempting original owners from the
limit passed this test, but gave four sleeping laptops a majority in `OwnerChoiceScenarioTest`, and was dropped. The
first guess, a change to `isMovePostponed`, was wrong.

## Wrong guesses

- The census first asked only peers known to be eligible. Far peers enter a table before they are, so
  the count took minutes to converge.
- The proposer first computed a peer's room from its own node count. Counts differ, and shards moved
  back and forth for good. The peer now states its room, by the highest count of 5 minutes.
- Several shards moved into the same room. With a reservation at staging, and only the first three
  owners planning moves, 1,000 nodes settle in 40 s instead of over 100 s. By itself the reservation
  cut the moves that follow the loss of 8 of about 37 nodes from 138 to 104, over 8 networks.
- A shard at its split threshold counted as 0 or in full with each change of the node count, and its
  owner took and gave up another shard every 3 s. Only a clearly oversized shard now counts as 0.
- Health was first keyed by public key. A running copy of a dead owner then kept it alive.
- An owner that joined late waited 3 s for a predecessor that had already retired.

## What is left

A very lossy peer looks healthy while it owns nothing, so it is tried again, at growing intervals.
Shards never merge, so their number follows the network's peak.

## Two of 50,000 random seeds that did not settle

- Seed 3004346: a node lost its store and rejoined two of its four shards. Its heartbeats for those kept it healthy for all co-owners, so none probed it, and only the reply to a probe reports an absent role. The other two shards kept 6 of 7 copies. An owner is now probed while its latest heartbeat has another incarnation than a role's view of it.
- Seed 3043416: with 60 s of retention and 300 ms links, each of 20 shards spent 21-26% of the time in watermark handoffs, and no poll found all at their target. The status was wrong: `at_target` was false from the handoff's lookup on, although no owner was to change. Skipping those handoffs in a shard without outcomes was rejected, because an ID older than the retention period could then commit. By default they are 42 hours apart.

## An evicted node that stayed eligible

Random seed 4006646 replaced an owner with a lossy link three times in a minute. Its eligibility delay
grows only when it finds that it has lost contact, which took a suspected majority, while an eviction
takes one suspicion and a majority of doubts. It therefore missed its first eviction. Both now use the
second rule. A node whose own probes happen to get through can still miss one.
