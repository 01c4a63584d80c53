# The cost of a shard without a quorum

## Problem

With 30% of 1,000 real nodes killed at 3,000 members' bookings/s, the share of commits fell from 65% to 32%, although the lost shards stayed the same.
It was lowest after the restart had begun, and normal only 25 s after the nodes answered. The simulator showed why: the surviving nodes' work tripled, and all of the excess was for calls that could not commit.

Such a call held read locks in the healthy shards for 2 recovery delays, read from the lost shard for 8 s, looked up its route at several nodes, and repeated all that at a second delegate.
Its member polled meanwhile. If the lost shard had its receipt, each of up to 28 owners then read that receipt until the shard returned, and all of them reported the ID at once.

## Options

| Option | Verdict |
|---|---|
| Remember an outage at the coordinator | It existed. On 1,000 nodes a delegate meets a given shard about every 20 s, and a phone hardly ever twice, so most calls are first contacts |
| Gossip the lost shards | Not built. Co-owners are neighbors, so heartbeats would spread it slowly, phones would not get it, and one wrong report would reach everybody |
| The survivors take no locks | Not built. Owners that only cannot hear each other would then stop a shard that clients reach |
| **The survivors report the loss with each reply** | Built. A first contact costs one round and a release, which is less than a booking, and holds its locks no longer than one |

- A report needs suspicion, about 6 s after the failure. A shorter outage still only delays its calls.
- A call needs two reports and no quorum of its own replies, so one cut-off owner refuses nothing. A shard of 3 owners, or one with a single survivor, keeps the wait of 8 s.
- Reports continue until a quorum is active. On real machines, restarted owners answer heartbeats long before they resume, and calls that waited for them arrived as one burst.
- A node's own lookups for a shard that names it keep their rate, because a resumption relies on them (R7).

## Measurements

Simulated `lending-rights` on 50 nodes with 125,000 records at 75 bookings/s and `--cpu-slowdown 12`, which makes the nodes 33% busy. 14 nodes are down from second 10 to 40.
One run each. "After" also has the other changes of those hours, among them those of [admission](admission.md) and of [copies](copy-rate.md).

| Seed, and shards lost of 21 | Version | Commits with quorums; their p50 | Peak of the mean CPU | Normal after the nodes answer | Late outcomes |
|---|---|---|---|---|---|
| 1, 2 | Before | 74.2%; 4.9 s | 94% | 24 s | 6 |
| | After | 99.4%; 1.55 s | 65% | 14 s | 0 |
| 2, 3 (13 nodes down) | Before | 73.6%; 5.4 s | 88% | Not within the run's 24 s | 4 |
| | After | 99.7%; 1.6 s | 64% | About 19 s | 0 |

In seed 2 the shards resumed after 5 to 7 s. Their owners then refused new calls while they worked off the reports, recoveries and aborts of the outage.
With 5 nodes killed, no shard is lost and p99 is 3.65 s, against about 2 s without a fault: 2.8 to 3.0 s until the detection, and more during the handoffs.

Steps on the way, with seed 1. The first used 25,000 records, and so five times the contention.

| Change | Slowdown | Mean CPU: seconds 30 to 35; 50 to 55 |
|---|---|---|
| None | 7 | 84%; 81% |
| Reports and quick refusals; one stalled job for a lost shard; paused lookups; one record's owners report | 7 | 41%; 74% |
| Also one job of any kind, and a lock's own shard is probed only after its decision shard has failed; 125,000 records | 8 | 32%; 43% |

The parts of those rows were not measured alone. The 74% was not the backlog, but chains of waiters in that contended profile.

**A dead nearest node.** With 2 of 15 nodes killed and no CPU limit, p99 was 2.70 s. Each member whose nearest node was dead waited 1.5 slow round trips before it selected a delegate.
Starting that selection 150 ms after the node's measured round trip gave 2.28 s, in one run of 913 bookings. A node that stalls for 0.4 to 0.8 s now costs a second round of locks.

## Wrong guesses

- **That route lookups were the main cost.** They were half of the traffic in a study with a tenth of the real load on each node. At half of that load, with 25,000 records, they were 5 to 9% of the messages, and reads of receipts and questions about locks up to 43%.
- **That a refusal without locks needs no settlement.** The delegate had accepted the member's ID, and no owner stored it: 171 late IDs in one run. The delegate now reports such an ID.
- **The benchmark's own load.** Before each outage, all 104 shares asked all 1,000 owners for their status. One share without replies counted every shard as lost. Shares without clients now ask only their nodes' co-owners.

## Left

- Calls in the first 6 s still take the slow path, and set the p99 of the bookings with quorums together with the locks that were in flight.
- Nothing paces the backlog of a resumed shard.
- Each refused member's ID still costs a report and an aborted receipt.
- The real machines were not measured again for this entry.
