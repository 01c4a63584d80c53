# Large values in pieces

**Problem.** Up to 80 KiB, a value went to all 7 owners, which filled a slow uplink. Above that it
went to one owner, and a lossy one hung the write. A download had the same fault.

| Option | Verdict |
|---|---|
| Lower the threshold of the relay through one owner | Rejected. Two slow starts in a row cost about 8 round trips; see [tails](tails.md#large-values). |
| An erasure code, 4 of 7 | Not built. It needs no timer, but sends 1.75 times the bytes even with no fault, and 1 MiB would not fit the timeout at 1 Mbit/s. |
| Pieces that fit the first congestion window, each forwarded by one owner | Chosen. One and a half round trips, and the forwarding load is spread. |

Simulator with the transport: 7 nodes, 100 to 150 ms each way, 2% loss, blind puts, one seed, 40
transactions a row (8 for 1 MiB). Both columns have the commit protocol of 0.1.0. Times are the median
and maximum in seconds.

| Value | Uplink, Mbit/s | Before | After | KiB sent |
|---|---|---|---|---|
| 20 KiB | 2 | 1.2, 1.8 | 1.4, 1.8 | 196 to 32 |
| 48 KiB | 2 | 2.3, 5.1 | 1.5, 1.9 | 436 to 68 |
| 48 KiB | 100 | 1.2, 1.3 | 1.4, 1.8 | 370 to 62 |
| 256 KiB | 2 | 4.9, 5.5 | 3.1, 3.5 | 313 to 338 |
| 256 KiB | 100 | 4.2, 4.7 | 2.3, 2.8 | 289 to 351 |
| 4 x 255 KiB | 1 | 11.7, 12.0 | 12.2, 13.0 | 1,263 to 1,250 |
| 4 x 255 KiB | 100 | 4.8, 5.0 | 3.8, 6.3 | 1,112 to 1,189 |

Medium values lose 0.2 s on a fast uplink. A client does not know its uplink before it has used it.

With three owners that lose half of their datagrams, 109 of 120 writes committed before and 120
after, in at most 8.5 s. Reads of 200 KiB went from 74 of 80 to 80, in at most 8.6 s.

**Wrong guesses about reads.** With the new upload alone, only 52 of 80 succeeded. A second source for
a slow download gave 79, and a stricter rate limit 72. The limit was not the cause: a duplicate reply
queued the same lossy owner again, and the owners that had answered could all be lossy. A lagging
download now skips running sources and falls back to every owner of the route.

**A later failure.** With the new commit protocol, 5 of 40 reads failed again, from healthy owners.
Pieces for the three lossy owners had filled each sender's transfer memory, of which any peer could
take half, so replies were dropped. A peer now holds only as much as stays free. Then 120 of 120
writes and reads succeeded, in at most 4.4 and 3.6 s; the lossy owners are replaced during such a run.

## Second attempts of large bookings

**Problem.** At fff348e9, bookings of 2 to 8 values of 64 KiB took 6.9 / 10.0 s on 7 real nodes, and those of 64 records 5.0 / 10.0 s. Both needed about two attempts. The target is 3 / 6 s.
The profiles `large-values` and `many-records` reproduce them at `--scale 0.007`. Times are p50 / p99 in seconds; with under 100 bookings in a run, p99 is the slowest one.

**Values of 64 KiB.** The limit for a function, 3 recovery delays, also ran during the upload. It ended 38 attempts of 76 transactions, and the downloads' limit one.
The upload's window also hardly grew, because an acknowledgement from any owner beyond the mean distance counted as a queue.

These are single simulated runs with `--datagrams`, of 33 bookings of 5 values whose coordinators all stay:

| Changes, cumulative | Upload and commit, p50 | Booking | Verdict |
|---|---:|---|---|
| An upload keeps the locks for 6 recovery delays | 2.86 | 4.6 / 8.6 | Chosen. It removes the second attempt, but little time. Rivals wait longer behind a slow uplink |
| A queue is a delay of half a round trip above that owner's own | 2.50 | 3.9 / 6.8 | Chosen. From 143 to 1,000 kbit/s the upload of 1 MiB takes as long as before |
| Round 2 starts early for two current windows, not two minimal ones | 2.37 | 3.9 / 5.5 | Chosen. Lagging owners fetch 2.0 values for each booking, not 0.7 |
| At most 128 KiB of downloads from one owner | 2.37 | 3.9 / 7.6 | Rejected. The read takes 1.63 s, not 1.47: the nearest owner's slow start beats a distant owner's |

The second and later rows also gave downloads 6 recovery delays. That was dropped: it helps 1 booking in about 60, and a member then downloaded every ledger before it delegated.

| `large-values` | Before | After | Attempts |
|---|---|---|---|
| Simulated, 80 s, seeds 1 to 3 | 4.4 / 13.0, 4.4 / 12.0, 4.7 / 10.1 | 3.9 / 9.0, 4.1 / 8.6, 3.8 / 7.1 | 1.67 to 1.76; 1.06 to 1.12 |
| Real nodes on 16 cores, 45 s, in turn | 4.9 / 10.0, 4.9 / 7.7, 4.8 / 12.3 | 3.7 / 6.5, 4.0 / 5.8, 4.2 / 8.1 | 1.68 to 1.74; 1.00 to 1.11 |

The target is missed. With a window that only grows, the median is still 4.0 s, and 3.1 s with no loss: 1.3 s for the read and 1.9 s for the write, both in slow start on new connections.
So retransmissions cost 0.9 s, which a parity chunk might save, and the rest needs fewer bytes, such as only the changed range of a value. Neither is built.

**64 records.** No timer is the cause. At a tenth of the rate, a simulated run takes 1.9 / 3.7 s and 1.08 attempts. At 3 bookings a second, two bookings share a record with a probability of about 28%,
and each waiter holds its other records, so the waits form chains. In one traced run, 34 of 51 failed attempts gave way to a suspected deadlock.

| `many-records` | Bookings | Attempts |
|---|---|---|
| Simulated, 30 s, seeds 1 to 3 | 2.8 / 7.4, 3.5 / 6.9, 2.6 / 6.1 | 1.25 to 1.56 |
| The same with no vanishing coordinator, seed 1 | 5.8 / 10.9 | 2.41 |
| Real nodes, the six runs above, which these changes do not affect | 3.0 to 5.0 / 7.7 to 10.5 | 1.26 to 2.07 |

We guessed that the orphans lengthen the chains. The run without them is slower, so the chains are saturated by live bookings. Only other rules for waiting can meet the target.
