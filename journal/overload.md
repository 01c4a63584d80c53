# Load shedding

This is the first design. [Overload that feeds itself](feedback-loops.md) has what replaced parts of it.

## Problem

Above the nodes' CPU capacity almost nothing committed. Each owner dropped different datagrams after
1 s in its queue, so few calls reached a quorum, and retransmissions, recoveries and unprompted
aborts multiplied the work. Calls ended at the 8 s stall limit or the 20 s timeout, and orphans
settled after more than 30 s.

## Method

`quorate bench` ran `standard` on 7 nodes that were confined to 2 cores with `--node-wrapper` and
`taskset`: 28,000 records, 980 clients, 35 bookings/s, and a `burst` of 40 s that starts as a step.
The generator had 2 or 3 other cores. Other work kept the 32-core machine at a load average of 30 to
65 and also used those cores, so the capacity varied. Each figure is one run. Goodput counts reported
commits during the burst, and so omits the third of the coordinators that vanish.

| Build, burst | Commits a second | Violations | Longest settlement | Median back under 1.6 s after the burst |
|---|---|---|---|---|
| No burst, 55 bookings/s, 88% CPU | 35 | 0 | 22.7 s | |
| Before, 350 bookings/s | 6 | 204 | Over 35 s | Not within 15 s |
| Shedding, 140 bookings/s | 40 | 0 | 24.4 s | 2 s |
| Shedding, 350 bookings/s | 36 | 0 | 22.9 s | 2 s |

The capacity is therefore about 60 bookings/s, and the bursts are over 2 and 5 times that. The
figures for a burst leave out its first second. No booking was refused in the first row, in which all
nodes were also stopped five times for 200 ms. Neither was one on 12 nodes at 84% CPU that lost a node.

## Choices

| Question | Options | Choice |
|---|---|---|
| Which calls to reject | Each owner's own choice wastes the work of the others, as a booking needs up to 9 quorums. | A pseudorandom rank for each call. Owners reject the highest ranks. |
| Where | A rejected lock request leaves an owner that must fetch the record later. | The first read. Only a transaction without a read has ranked lock requests. |
| The signal | The count of waiting senders, which was the earlier rule, needs 512 of them. The longest delay lets one flooding sender shed everybody. | Each sender's shortest queueing delay in 100 ms, and the second longest of those. Time in the socket buffer is not counted, so a pause shows only through the backlog that it leaves. |
| What is limited | A fraction has to climb back after the overload. | A rate, times a factor that falls to 0 between 80 and 240 ms of delay. |
| Brief overloads | Refusing at once turns a cold start into errors. | The first 3 s of lateness only make clients retransmit. |
| A shared ID | Reporting unknown is free, but is no answer. | The aborted receipt of R9, which is exempt. Its cost under overload was not measured. |

## What failed

| Step | Result |
|---|---|
| A proportional-integral controller on the delay, starting after 600 ms | The delay stays near 0 up to saturation and then reaches 1 s within a second. The limit fell to 2% while the queue drained, and then overshot. 10 and 37 violations at 240 and 520 bookings/s. |
| Calling an overload sustained after 2.5 s of limiting | The limit kept itself binding. Cold nodes on one core refused calls at 20 bookings/s for seconds after their queue had drained. Only late time counts now. |
| One datagram for each source in a turn | Co-owners' votes waited behind all clients, and were the first to be dropped. At 300 bookings/s, 16 a turn cut drops from 1.67 to 0.06 a booking and late settlements from 5 to 0, and raised commits from 27.8 to 40.5 a second over the run. |
| A slower, more cautious limit | 36.7 against 40.5 commits a second. |
| No floor under the limit | With sparse requests it rose too rarely, and a simulated node refused a read 3 s after its disk had recovered. The limit is now at least 20 requests a second. |
| Refusing within one loopback round trip | A closed loop of 256 spun at 8,000 calls a second, and 85% of its calls were refused. A rejected call now lasts 250 to 500 ms, and the benchmark's closed loop is exempt. |

The late settlements all came from the first seconds of the burst. Twenty seconds later all seven
decision owners tried to abort each ID at once, and one such duel lasted 21 s. They now take turns.

## Limits

- A node cannot know its capacity in advance, and a read causes its work about 400 ms later. A step
  to 5 times the capacity therefore admits several seconds of work, and little else commits until
  that is done.
- The limit rises slowly. From its floor, and with no queueing delay, a model of one node still
  refused calls after 9 s at 100 requests a second, and after 14 s at 2,000.
- The admitted rate oscillates, and admitted bookings can take several seconds during the overload.
- With 9 nodes on 2 cores and 2,000 calls offered a second, commits fell from 34 to under 1 a
  second, and refusals took 3.5 s at the median and up to 17 s. At 400 a second it was 3 commits a
  second and 5.1 s, with 11,715 recoveries and 11,055 unprompted aborts, which are never shed. The
  cause was not isolated, and the load generator was short of CPU too. The earlier rate returned 15 to 25 s after the load ended.
- A rejection costs each owner a received and a sent datagram, and a new client a key agreement.
- A single client that overloads the nodes alone is slowed only by the limits for each sender,
  unless the co-owners' votes wait too.
- The simulator has no CPU model. Its slow nodes report a queueing delay, which reached a rejection
  in 109 of 1,000 seeds and a refused call in 9.
