# Tails: repair time, large values and cold clients

All figures come from the simulator, with the delay and loss of the `standard` profile. It charges
no CPU time. Figures are from one seed unless a range or a count is given.

## Repair time

**Problem.** After a tenth of the nodes died, shards took up to a minute to have 7 owners again.
The target is 30 s.

The run is `mass-kill` with `--datagrams`, 40 nodes, 8 shards of 12,500 to 25,000 records and
60 bookings/s. Each row adds one change.

| Change | Every shard repaired, s | Lookup to staged, s |
|---|---|---|
| One page in flight for each source | 58.0 | 22 to 43 |
| Up to 16 pages in flight, taken from one queue | 42.2 | 16 to 25 |
| An idle connection restarts its congestion window; the comparison reuses the copy's cursor | 34.0 | 4 to 8 |
| A busy owner is probed after 1 s and two slow round trips, not 5.2 s | 19.4 | 6 to 8 |

In the third row, one shard needed a second handoff for its second dead owner, which took 13 s. The
last change itself is worth about 3 s. What remains: detection 6 to 7 s, lookup 1 to 2 s, first
copy 4 s, comparison 2 s, readiness 1 s, election and final merge 2 s. Booking p99 over the whole
run was 2.6 to 2.9 s in every row.

- **Wrong guess:** that the single page in flight was the main cause. With pipelining, one shard
  was staged in 8 s on a fresh cluster and still took 16 to 25 s in the benchmark. Co-owners never
  drop their connection, so it kept its congestion window for good, and a window that had measured
  its minimum round trip during the undelayed load phase took the injected delay for a queue. A
  route change would do the same on a real network.
- Without `--datagrams` the simulator has no congestion window, and does not show this (45.4 s).
- The number of unanswered probes is unchanged, and the silence limit returns to 5.2 s as round
  trips approach 2 s, so general overload causes no earlier failover. One busy node that pauses for
  7 to 9 s is now replaced, which costs a copy.
- The lookup's wait for dead peers was 0.7 to 2.8 s and was left alone.

One shard with 7 nodes and 10 commits/s, where the replacement's handoff starts 11 s after the kill:

| Records | Decision records | Kill to 7 owners, s | Received by the new owner |
|---|---|---|---|
| 35,000 | none | 20.4 to 23.4 (3 seeds) | 12 MB |
| 100,000 | none | 23.4 to 25.4 (3 seeds) | 32 MB |
| 35,000 | 455,000 (6 hours) | 35.2 | 81 MB |
| 35,000 | 1,820,000 (a day) | 73.4 | 289 MB |

A day of decision records misses the target, and real nodes will be slower: every owner hashes the
whole shard once for each co-owner that it compares with or serves. Digests that are maintained
incrementally would remove the scans. Copying old receipts after activation would remove the
transfer from the repair, but an owner that lacks them must not vote on their IDs. Neither was built.

Three runs at c84a9eb, in turn with d8d470d, took 41.5, 29.2 and 30.7 s against 24.9, 27.3 and 30.0 s,
which looked like a regression. At 42a8d5d the same comparison gave 30.2, 25.0 and 30.9 s against
30.0, 27.4 and 33.0 s.

## Large values

**Problem.** A client sent each value to 7 owners and received it from 7.

The client has an uplink of 1 Mbit/s, 20 nodes have 20 Mbit/s each, and the timeout is 20 s.

| Transaction | Before: commits, s, KiB sent | After |
|---|---|---|
| 1 x 64 KiB | 5 of 5, 3.7 to 7.4, 470 to 750 | 10 of 10, 4.0 to 12.2, 450 to 730 |
| 1 x 256 KiB | 1 of 5, 18.1, 2,200 to 2,700 | 10 of 10, 5.2 to 7.9, 360 to 400 |
| 4 x 256 KiB | 0 of 5 | 20 of 20, 13.2 to 18.2, 1,260 to 1,780 |
| 64 x 16 KiB | 0 of 5 | 20 of 20, 13.7 to 18.4, 1,440 to 1,660 |

The 64 KiB row is sent directly in both columns; the later build also has a shorter recovery delay.
1 MiB needs 9.3 s on that link. Reading 256 KiB now receives 271 KiB in 1.2 to 2.2 s, where it
received 1,870 KiB in 2.7 s.

| Option | Verdict |
|---|---|
| The lock request carries the value to one owner and a hash to the rest | Not built. Small records would stay locked during the upload, the timestamp would be stale, and recovery would abandon the attempt. |
| Distribute first, then lock by hash | Chosen. One more round trip, locks as short as any, and a retry uploads nothing. |
| The reader names one owner that sends the value | Not built. That owner may be dead or lag, and 64 of them would send 16 MiB at once. |
| Every owner omits the value; the reader downloads it from the first to answer | Chosen. The download starts before the quorum is complete, at the nearest owner. |

- The first version committed 64 x 16 KiB in 3 of 5 runs. It repeated all 64 offers to every owner
  at each retransmission, which took 0.4 MB.
- It also uploaded again when distribution took 4 s, which a slow start over a long path can. It
  now does so only when the holder is silent.
- 3 of 20 runs of 1 MiB were then refused at 16 to 17 s, by the reserve at the end of the timeout.
  A call that has uploaded may use half of it.
- **Failed:** distributing from 32 KiB on. It made 64 KiB commit in 2.8 to 5.0 s on the slow uplink,
  but `harsh` had a p99 of 5.2 s, against 3.0 s with no large values. The limit is 80 KiB, and
  16 KiB after an attempt that recovery abandoned.
- A record can change between the quorum and its download. The next round then asks every owner
  for the value, so a busy record cannot starve a reader.
- A slow download is told from a dead source by small requests beside it.
- One owner holds at most 256 KiB of appends for a row, so a read reply is bounded. A handoff merges
  the locks of all owners, though, and such a row could exceed the largest message. The final merge
  now splits a row's locks across pages and repeats the record in each.

## Cold clients

The ID needs the network time, and the read needs the route of the ID's decision record, so a cold
client took two extra round trips. `createTransactionId(keys)` asks for the time and the keys' routes
together, and draws random bits until the decision record falls into one of those shards. The
request's padding already covers the reply for 8 keys under the amplification limit.

In `harsh`, cold bookings take 1,320 to 1,360 ms at the median and all bookings 1,010 to 1,025 ms;
a mean round trip is 350 ms. A caller that does not pass its keys still pays two round trips.

## Profiles

100 nodes, at a scale of 0.02 (0.015 for `burst`), with 5 backups and every other option on.

| Run | Booking p50 / p99, ms | Snapshot of 8, p50 / p99, ms |
|---|---|---|
| `standard` | 995 / 2,202 | |
| `standard` and 3 snapshots per booking | 977 / 2,345 | 456 / 981 |
| `harsh`, distributing from 32 KiB | 1,019 / 5,207 | 459 / 1,476 |
| The same without the busy records | 1,012 / 4,466 | 458 / 1,409 |
| The same without large values | 1,015 / 2,974 | 454 / 1,343 |
| `harsh`, final, two seeds | 1,025 / 3,920 and 1,023 / 3,921 | 459 / 1,613 and 460 / 1,580 |
| `burst` on 60 nodes, whole run, all committed | 1,000 / 2,796 | |

Large values set the tail of `harsh`. The busy records add to it, and at this scale they are 50
times as large a share of the load as at full scale. In `burst`, the median of the per-second p99
was 1.9 s before, 2.7 s during, and 1.8 s in the 10 s after.
