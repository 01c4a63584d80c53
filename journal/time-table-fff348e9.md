# Where the time goes at fff348e9

## Method

1,000 nodes ran on 80 virtual machines of 8 cores, and 40,000 clients on 24 others, with 5,000,000 records. Each profile ran once, with seed 7301 and a warm-up of 40 s. Nodes had C1 only, which is `bench`'s default there.

- A client machine ran `bench --share I/104 --client-shares 24 --nodes 0 --client-threads 6`, with an invite that names 64 nodes. The others ran `--nodes 12` or `13`.
- [benchmarks/profiles](../benchmarks/profiles) has the profiles, and [benchmarks/results](../benchmarks/results) the reports. The machines' times are samples of `/proc`. Phases come from the history, and begin at a booking's actual start.
- **`bench` miscounts with such shares.** Each client share reports all nodes, so `node_count` and the node counters are 25 times too high, and `with_quorum` is empty. Latencies and CPU time are not affected.
- **The limit** is two round trips to quorums with no computing, syncing or rival, from [the earlier table](time-breakdown.md). The setup has no counted limit.
- "Kernel" includes the machines' network tunnels. "Withheld" is time that the host gave to others. Waits inside the nodes were not sampled.

## `standard` at 3,000 bookings/s

| Phase | Limit: median; 99% | Half | 90% | 99%, or last | Node machines: computing / kernel / disk / withheld / idle, % | Why the last were last |
|---|---|---|---|---|---|---|
| **A booking** | 0.88; 1.03 s | **1.22 s** | 1.84 s | **3.20 s** | 30 / 24 / 11 / 11 / 23 | Waiting for others: at least 64% of the slowest 1% overlapped a rival, against 28% of all |
| Until its last read | 0.43; 0.52 s | 0.51 s | 1.12 s | 2.29 s | | The slowest 1% spent a median of 2.87 s here |
| Its commit | 0.44; 0.53 s | 0.68 s | 0.82 s | 1.27 s | | The slowest 1% spent only 0.69 s here. The third one-way delay is most of the median's excess |
| Nodes join | | 77 s | 83 s | 83 s | 17 / 9 / 0 / 10 / 64 | A timer: the eligibility delay |
| Records load | | 30 s | 32 s | 37 s | 36 / 22 / 8 / 13 / 21 | Slower client machines, with 42% withheld |
| Clients fetch routes | | 29 s | 38 s | 42 s | 8 / 8 / 0 / 9 / 74 | Not identified; the last were 66% idle |
| Audit | | 5 s | 8 s | 9 s | 17 / 11 / 0 / 11 / 60 | Slower client machines, with 40% withheld |

The first three rows count the 120,458 commits of the first 60 s, in which one booking was refused. From their scheduled starts, **the main number is 1.23 / 3.32 s.** The others count machines.

- **The median is 1.4 times the limit, and p99 3.1 times.** On 50 nodes p99 is 2.1 to 2.5 s; the rest of the difference was not separated. Client machines were 52% idle, and the slowest one had 15% of the slowest bookings.
- An orphan that vanished before its read has no keys in the history, so rivals are undercounted. Bookings with no known rival took 1.19 / 2.82 s.
- A booking cost the nodes 79 ms of CPU, and their disks 0.9 MB, the file system's journal included.

## 4,500 bookings/s for 40 s

| Second of the burst | 0 | 10 | 20 | 30 | 35 | 10 s after it | 20 s after it |
|---|---|---|---|---|---|---|---|
| p50 / p99, s | 1.3 / 3.2 | 1.6 / 5.4 | 2.1 / 8.0 | 3.0 / 9.4 | 3.4 / 13.2 | 1.9 / 6.1 | 1.5 / 4.2 |

**Latency kept rising, so the capacity is below 4,500 a second.** Node machines were at 39 / 26 / 8 / 10 / 16. The wait is before the read ends (median 1.34 s), and half of the bookings overlapped a rival.
Admission deferred about 46,000 calls, and 438 were refused. Whether admission or lock queues caused the rise was not separated. The 585,147 transactions had no violation.

## Members (`lending-rights`) at 3,000 bookings/s, with mass kills

| Period | Committed | p50 / p99 of the commits, s | Node machines, % |
|---|---|---|---|
| No fault | 100% | 1.46 / 3.13 | 31 / 25 / 10 / 11 / 23 |
| 102 nodes down for 30 s; no shard lost its quorum | 100% | 1.68 / 5.28 | 32 / 25 / 9 / 11 / 22 |
| 304 nodes down for 30 s; 62 of 421 shards lost theirs | **38%**, falling from 46% to 28% | 3.9 / 17.2 | 33 / 26 / 7 / 10 / 24 |
| 6 to 31 s after they all answered again, which took 24 s | 97.7% | 2.7 / 8.4 | 41 / 27 / 6 / 10 / 16 |

About 45% of the bookings had all their quorums in the second kill (estimate). Repairs took 33 and 64 s, and one node reached 343 MiB.

**The checker reported 145 late settlements (promise 4)** among 779,806 transactions, and no other violation. The 20 that it lists were vanished members' calls, from second 133 to second 215, so some began after the nodes had returned.
They are not diagnosed. An independent, model-run stress test suggests two causes: an ID that no owner has stored because overloaded owners rejected its delegate's first round, and a backlog of aborts. The miscounting above is a third.
