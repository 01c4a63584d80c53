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
