# `bench` produces the time table

## Problem

The table for 1,000 nodes came from scripts outside the product, and left three things open:

- It could not name the cause of the slowest 1%. An orphan that vanished before its read had no keys in the history, and the waits inside nodes were not sampled.
- With clients on machines of their own, each of 24 client shares reported all nodes. `node_count` and the nodes' counters were 25 times too high, and `with_quorum` was empty.
- The observers' polls counted as the bookings' traffic.

## Who counts a node

| Option | Result |
|---|---|
| Remove duplicates in `bench-merge` | Not built: 24 machines would still poll 1,000 nodes every 10 s |
| Only share 0 polls if it has no nodes | Not built: it counts twice if other shares have nodes |
| **Each share writes its number of nodes into the first barrier** | Chosen. A share observes its own nodes, and share 0 all owners only if no share has any |

The same kind of fault had four more cases:

- A share without nodes ignored the profile's outages. Its bookings had no `with_quorum`, its clients were never cut off, and its observers did not wait for the victims' return before they judged a settlement. That may explain some of the 145 late settlements of the run on 1,000 nodes; this was not tested.
- An outage with a `node_count` hit the nodes of share 0, which may have none.
- A killed node's counters restarted at 0, and were still subtracted from. They are now summed from successive statuses, which loses at most the 3 s before a kill.
- Each share began its measurement when it had read the last barrier, and so its outages too. The barrier now carries the time.

## The cause of a slow booking

| Option | Result |
|---|---|
| Owners report each wait with its holder | Not built. It is exact, but costs the hot path, and a member's client would not see it |
| Infer rivals from the calls in the history | The earlier method, which misses most orphans |
| **Each booking records its planned records and its timing** | Chosen. It adds a line of about 400 bytes to the history, and nothing to the product |

Controls, from `simulate --scale 0.01 --duration 120s --warm-up 3s` with seed 1, before the staged commit. "Few rivals" has 200,000 records with equal popularity.
Each cell is the number of the slowest 1% with that main cause, and then the percentage of all bookings with such evidence.

| `standard` with | p50 / p99, ms | Chain | Orphan | Live rival | Loss | Unknown |
|---|---|---|---|---|---|---|
| No change | 968 / 1,695 | 18; 5.7 | 2; 13.6 | 4; 14.4 | 0; 3.0 | 0; 74 |
| No loss | 933 / 1,655 | 13; 6.2 | 2; 14.0 | 10; 14.1 | 0; 1.3 | 0; 74 |
| Few rivals | 949 / 1,241 | 0; 0 | 3; 0.3 | 3; 0.3 | 5; 1.2 | 12; 98 |
| Few rivals and no loss | 909 / 1,182 | 0; 0 | 3; 0.2 | 3; 0.2 | 0; 0.0 | 19; 99.5 |

Removing the rivals takes 454 ms from p99, and removing loss 40 ms, which agrees with the attribution. Without either, the slowest bookings are those with the most distant quorums, and have no known cause.

**Loss took three definitions.** The first two were wrong guesses:

| Evidence | `standard` | Without loss | Without loss and rivals | `lending-rights` |
|---|---|---|---|---|
| The client repeated an unanswered request | 37% | | | 100%: a member sends copies at once |
| The deciding node answered at least 100 ms after a later repetition | 20% | 19% | 5.5% | 4% |
| **It answered one round trip of that pair after the repetition** | 3.0% | 1.3% | 0.0% | |

The remaining 1.3% are presumably replies that waited for a rival, which outranks loss. The benchmark's clients know the injected delay of a pair; the product does not.

**A slow node is rarely the direct cause.** With `--cpu-slowdown 1,1,1,1,45` and few rivals, the report named exactly the two slow nodes of ten. No measured booking had waited for their replies, because quorums formed without them.
9 of the slowest 13 had waited for admission.

## Datagrams

The simulator divides each datagram among its messages. Real nodes count only totals, because a counter for each type would cost a hash lookup for each message. There, the replies to observers are their received datagrams, corrected for the injected loss.
On 10 simulated nodes, a booking costs 124 datagrams from nodes and 49 from clients, and the observers add 13.

## Waits inside nodes

Nodes already timed their queue, syncs, locks and delegations. `batch_wait` is new: one clock reading for each batch, and one array increment for each datagram. Its cost was not measured.
On 7 real nodes at 9 bookings/s the pause was 14 ms, against 1.6 ms in the queue and 6.5 ms for a sync. A datagram waits for half of the pause on average.

## Many machines

| Option | Result |
|---|---|
| Every profile on one network | Not built. It saves about 3 minutes for each, but later profiles would run on more data |
| Each machine serves its outputs | Not built: no machine would know when it may exit |
| **A new network for each profile, and one collector** | Chosen. The histories go only to the collector, which merges one run during the next |

`benchmarks/machines.py` was rehearsed in seven network namespaces on one bridge, and has not run on separate machines.
