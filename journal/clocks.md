# Wrong clocks

## Problem

The first watermark followed the lowest wall clock of a majority. A first node that started 10 days
ahead put it 3 days into the future, and every ID was then expired until the calendar caught up.
Clocks that were corrected forwards deleted outcomes that were minutes old. One read at timestamp
2^62-1 became every key's floor at the next handoff. The random runs gave only one node a clock that
was far off, and only where it was a minority.

## Options

| Option | Result |
|---|---|
| Network time never goes back | Rejected: after one wrong hour, every ID from a correct local clock is expired for good |
| Each node keeps a history of its clock | Rejected: at 10% churn an hour no owner has seen a week |
| The configuration carries intervals of elapsed time | Chosen |
| Expired IDs as a set of intervals, not a prefix | Rejected: deletion is no longer one range, and the calendar reaches the interval later anyway |
| Reject timestamps ahead of the owner's own clock | Not enough: after a correction, records keep timestamps that are ahead, and a transaction must use them on every shard |
| Reject only timestamps near 2^62 | Keeps commits alive, but one request would add two rounds to every later one for good |
| Reject beyond a horizon that nodes exchange | Chosen |

An interval stores its duration and the lowest value of (clock + time until its end). That gives the
exact watermark inside an interval, so no handoff is needed only to close one.

## Wrong guesses

- Elapsed time alone looked sufficient. It is not if the clocks stay wrong for longer than the
  retention period, or if a network that is older than that is set back. The ID floor covers both,
  and also revives a store whose watermark is already in the future.
- A constant floor stops retention, because the lowest reading never rises. At full speed, taking
  the maximum of drifting clocks would run ahead of the calendar. It advances at half speed.
- A client samples only the first owner that answers, so samples of other owners from before a
  correction could keep the median wrong for good. It now replaces all samples when a node confirms
  the contradiction.
- An *expired* reply has no network time. A client that had sampled a clock more than one retention
  period behind, and then only wrote, got *expired* for every new ID (seed 2006417). That result now
  makes its next call ask for the time. Expiring the samples instead would cost every idle client a
  round trip.

## What is left

- A new network has no first watermark for one retention period, so it commits an old ID once
  instead of calling it expired ([old-id-commits-in-new-network](bugs/old-id-commits-in-new-network.md)).
- While the ID floor is above network time, an ID that was dated by a local clock may be expired.
- An idle client whose network time and ID floor have fallen below the first watermark loses one call.

Seed 3012696 (1 of 50,000) failed with `not_committed`: one shard had timestamps a year ahead, and 5 of 7 owners of
the other rejected them 26 s after the last fault, because the horizon spread only in DHT replies, one in 15 s when idle.
An owner that rejects a timestamp now pings its neighbors, at most once in 2 s. Beyond neighbors the spread is as before.
