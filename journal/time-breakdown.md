# Where the time goes

## Method

f5a814c6, the first build with [conditional writes](conditional-writes.md), ran `standard` at full size: 1,000 nodes and 40,000 clients on 100 virtual machines of 8 cores,
with 5,000,000 records and 3,000 bookings/s, for 60 s after a warm-up of 40 s. It ran once. The checker found no violation in 299,827 transactions, and could not decide one ID's deadline.
The report is [standard-f5a814c6-1000.json](../benchmarks/results/standard-f5a814c6-1000.json).

- A booking's phases come from the history. They begin at its actual start. The report's latencies begin at the scheduled start, and include the load generator's lag.
- The machines' time is from `/proc/stat`, every 2 s. "Kernel" has the sockets, the machines' tunnels and the file system. "Withheld" is the time that the host gave to others.
- The waits inside nodes are from their `/metrics`.
- **The limit** of a booking is two round trips: one to read, and one to write. Each ends when the fourth of 7 owners has answered in each of 2 to 8 shards, and the second also in the decision shard.
  It was sampled 30,000 times from the profile's delays and loss, with no time for computing, syncing or rivals. The phases of the setup have no counted limit.

## The table

| Phase | Limit | Half | 90% | Last, or 99% | Computing / kernel / disk / withheld / idle, % of all cores, up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| **A booking** | 0.88 s; 1.03 s at 99% | 1.36 s | 2.37 s | 5.94 s | 30 / 21 / 7 / 19 / 24, over the 60 s | Slower machines: 82% of the slowest 1% came from clients on the 10 busiest, which had 50% withheld and 5% idle |
| Until its last read | 0.43 s; 0.52 s | 0.56 s | 1.43 s | 4.34 s | | 35% of the slowest 1% ran their function again, against 0.6% of all |
| Its commit | 0.44 s; 0.53 s | 0.74 s | 0.95 s | 2.48 s | | |
| Nodes join | | 69 s | 70 s | 76 s | 16 / 9 / 0 / 13 / 62 | Slower machines: the last 10 had 34% withheld. All wait 30 s to become eligible |
| Records load | | 41 s | 47 s | 70 s | 25 / 16 / 5 / 17 / 37 | Waiting for others: the machines left the preceding barrier over 57 s, half of them after 28 s. The last 10 also had 36% withheld |
| Splits end, from the load's start | | 75 s | 76 s | 82 s | 18 / 12 / 3 / 14 / 52 | Slower machines: 33% withheld |
| Clients fetch routes | | 20 s | 25 s | 38 s | 13 / 9 / 0 / 16 / 62 | Not identified. The last 10 were idle for 53% |
| Orphans settle | | 18 s | 21 s | 35 s | 5 / 7 / 2 / 10 / 75 | Timers: a silent ID is aborted after 15 s, and the observer's last poll is at 35 s |
| Audit | | 2.4 s | 3.3 s | 7.1 s | 29 / 15 / 0 / 13 / 43 | Slower machines: 38% withheld |

The first three rows count 119,826 committed bookings, and the others count machines. From their scheduled starts, bookings took 1.37 s at the median and 8.95 s at 99%.

## What a booking waits for

- **The median is 1.55 times the limit, and the 99th percentile 5.8 times.** Without the clients of the 10 busiest machines, they are 1.33 s and 4.12 s.
- The commit takes 0.30 s more than its limit. Conditional writes add a third one-way delay, which averages 0.175 s. The rest was not separated.
- A message waited 6 ms for its node on the median machine, 38 ms on the 90th and 211 ms on the last. A sync took 11, 77 and 211 ms. The first wait correlates with the withheld time (0.69).
- 23% of the bookings overlapped a rival on one of their records. Their median was 1.65 to 1.69 s, against 1.31 s. They are only 36% of the slowest 1%.
- A machine sent 3.4 MB/s and wrote 15 MB/s. A booking costs the nodes 81 ms of CPU, 340 datagrams and 30 key agreements.

## Twice the load

`burst` ran once on the same machines, with 6,000 bookings/s for 60 s ([report](../benchmarks/results/burst-f5a814c6-1000.json)). It had no violation in 600,852 transactions; 51 deadlines could not be decided.

| | 3,000/s, first 30 s | 6,000/s, last 50 s |
|---|---|---|
| Committed, and abandoned by a vanishing client, a second | 2,000 and 1,000 | 2,400 and 1,270 |
| Refused as unavailable, a second | Under 10 | 2,310 |
| A committed booking: median; 99% | 1.41 s; 6.44 s | 6.23 s; 14.8 s |
| Computing / kernel / disk / withheld / idle, % | 33 / 22 / 7 / 18 / 22 | 41 / 24 / 5 / 13 / 17 |

The network did not collapse, and refusals had all but ended 10 s after the burst. It refused 39% of the calls while 17% of the CPU time was idle.
A likely cause is that a booking needs admission in all of its shards, so that the busiest machines limit most bookings. That was not measured.

## What stands in the way

Nothing was changed for speed after these runs.

1. The tail belongs to machines that lack CPU, and each of them also runs 400 clients. Clients on machines of their own would show how much of it is the nodes'.
2. Machines were busy, so each needs less to do. The kernel takes 41% of the time that they use, and a client rarely meets an owner twice, so that each contact costs a key agreement.
3. The third one-way delay is the price of a right answer.
