# Overload that feeds itself (R11)

[Waiting for admission](admission.md) replaced the probes, the admission rate and the release of shed attempts.

## Problem

With one node on each of 7 machines, two nodes fell behind for good: each dropped 14,000 datagrams a
second and started 2,200 fetches a second, whose replies it dropped. On 112 small machines the network
committed less than on 28, and 63 IDs settled late. The simulator showed none of it, as work took no time.

## The simulator's CPU model

A host pays 15 us for each datagram and 8 us plus 0.1 us a byte for each message, sent or received,
times its slowdown, and receives through the production `FairQueue`. The costs were estimated from the
12.7 ms that a booking took on those 7 machines. A rejected request pays for its bytes like a served
one, so rejections cost too much. The model reproduced the faults at the first try.

| Case | `quorate simulate` options |
|---|---|
| A | `--profile scale-out --scale 0.007 --cpu-slowdown 4,4,4,4,4,6,8` |
| B | `--profile scale-out --scale 0.028 --cpu-slowdown 8,8,8,8,8,12,16` |
| 5x, 20x | `standard` on 7 nodes with 210,000 records and 7,000 clients, `--rate 30 --cpu-slowdown 8`, and 30 s at 300 or 1,200 bookings/s. The capacity was about 60 bookings/s, or 40 reported commits/s, with the earlier commit path |

Each figure is one run. Bursts give reported commits a second during the burst.

| Build | A, commits/s | B, commits/s (violations) | 5x | 20x (violations) |
|---|---|---|---|---|
| Earlier commit path | 187 | 92 (13) | 32 | 3 (69) |
| Fetches in batches | 187; drops a booking fell from 40 to 18 | | | |
| Budgets, the new admission rate, probes | 179; 6 drops | 169 (0) | 43 | 4 (14) |
| A probing call keeps probing after a timeout | | | | 28 (0) |
| **Locking reads**, with all of the above | 96 | 75 (99) | 47 | 2 (12) |
| Turns of 128 or 256 datagrams, in place of 16; shed attempts leave nothing | 202 | 1.5 (36) | | 5 (0) |
| The closed loop is not exempt from shedding | 211 | 96 (0) | | |
| A budget for futile route lookups | | 111 (0) | 42 | 2 (0) |
| Backoff, and the longest delay as the signal | | 195 (0) | 44 | 7 (0) |

**Goodput at 20 times the capacity is still poor**, and without vanishing coordinators it takes 12 to
25 s to recover from the step. Each client has to be rejected once before it probes, and a restarted
one forgets. Rejections then probably use up the modelled nodes; that was not isolated.

## Choices and wrong guesses

- **Fetches.** A few requests in flight, so that a backlog makes them larger. A timeout of three round
  trips broke copies over slow uplinks; it now extends while the transport receives from that peer.
- **Admission.** The limit is the rate admitted over the last 4 s, times a factor that falls with the
  square of the delay. The earlier limit started at half of the offered rate, 10 times too high at 20x.
  Probes make low ranks more frequent, so the threshold comes from a histogram of ranks.
- **Turns.** One learner now announces each outcome. With 16 datagrams a turn, outcomes waited behind
  all clients and were dropped, and only 0.5 of 7 owners applied a commit in time.
- **The shortest delay of each sender was the wrong signal** with long turns, which end with the newest
  datagram. Three nodes at 500 calls/s dropped 26,000 datagrams, and 679 with the longest delay.
- **A closed loop does not slow itself down.** Once its queue exceeds 1 s, nearly every attempt is
  recovered. The benchmark's now uses default clients, and some of its bookings are refused.
- **A closed loop of 256** on 7 real nodes had 19 to 47% of its bookings refused. Shedding from 300 ms
  in place of 80 made the admitted rate oscillate between 0 and 3 times the capacity, and 5x fell from
  44 to 37. Rejections now end a call only while a fifth of the requests are rejected.
  That left 1.9% not committed, at 733 bookings/s; case B fell to 168 (0).
- **Shed attempts.** A release went to owners that had never seen the attempt, and each started a timer
  for an aborted receipt: 0.51 of them for 0.57 shed calls. The release now says that the ID has ended.
- **Route lookups** after a timeout were the largest source of messages in a burst: 3,000 a second for
  500 calls. In case B, DHT queries fell from 17 to 0.15 a booking.
- **One shared client** with 2,048 calls in flight, on 7 real nodes, at 3,000 calls/s for 10 s. A window
  on first rounds alone did little, because later rounds piled up. With all rounds counted, latency is
  normal 6 s after the burst and another client's p99 stays under 0.5 s, but only 140 calls/s commit.
- **300 uploads of 1 MB in 10 s**, with `-Xmx64m`: 2 committed on a loaded machine, and 111 on a quiet
  one with a window of 2 MiB. No node died. All calls stalled for 6 s, 8 s after that burst; the cause
  was not found.

## Limits

- `fault-test --faults OVERLOAD` puts all nodes on one core. In seeds 1 to 3, service returned 5 to 8 s
  after the flood, but only 101 to 240 of its calls committed. With C2's warm-up on that core, IDs were
  still unsettled 110 s after it. The backlog of recoveries is the suspect; that was not isolated.
- A shed call whose ID is portable still commits an aborted receipt, which is exempt.
- Uploads are not shed, so many clients together can still evict each other's values.
- A store backlog and a full lock table still refuse locks by themselves, apart from the signal.
