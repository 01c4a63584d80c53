# The cost of ordered snapshots

## Problem

[Real-time order](read-order.md) made snapshots slower than in 0.1.0, and most snapshots with the record of
`hot-record --guarded` failed on real nodes. Figures are p50 / p99 in ms from the simulator, seeds 1 to 3.

## Quiet records

Scale 0.015. *Plain* is `standard` with three snapshots of 8 records per booking. Each row adds to the one
above, along with other changes to the commit path.

| | Plain | `standard --guarded` | `harsh` |
|---|---|---|---|
| 0.1.0, unordered, half as many shards | 417–427 / 933–969 | 423–429 / 1,841–1,994 | 427–447 / 1,607–2,097 |
| Before | 448–467 / 1,204–1,626 | 443–460 / 2,123–2,409 | 477–549 / 2,235–3,382 |
| Exact ages, dated from the proposal; no restart for an old writer; follow shared locks | 434–450 / 997–1,422 | 441–449 / 1,786–1,954 | 456–465 / 2,292–2,742 |
| Pass the read locks of waiting attempts | | | 453–463 / 1,473–2,563 |
| **Date versions from their commit** | 435–459 / 1,289–1,880 | 439–449 / 1,832–1,943 | 457–474 / 1,778–3,098 |

**The last row fixes a wrong answer, and gives back the gain at p99.** A version had counted as old once its
proposal was seen. Snapshot R includes such a write U and misses a commit T. A second snapshot starts after T,
and passes a read lock of U whose change is still in flight. That orders T, the second snapshot, U, R, T.
Neither snapshot looks wrong by itself. Never passing a read lock would also fix it, at about the same
estimated cost. An untried lead: U's acknowledgements could report whether a reader has passed it.

## A busy record

`hot-record --guarded`, scale 0.01: snapshots of the hot record and 7 others.

| | Snapshots |
|---|---|
| 0.1.0, one seed | 2,553 / 3,314 |
| da1d1ec | 8,851–10,643 / 17,854–18,839 |
| Provisional first locks, and confirmations that commit through backups | 5,290–6,026 / 16,410–16,694 |
| Validation leaves out the commits that update the busy key too | 1,755–2,208 / 8,304–10,103 |
| The same on real nodes, against 2,526–2,533 / 3,287–3,689 for 0.1.0 | 2,101–2,226 / 10,490–11,266 |

The read no longer waits for orphans, but it must wait for every update that may have been acknowledged:
about 1.05 s, and 0.4 s more to validate. About half of the reads meet an unrelated commit in that time and
repeat, which is the tail. The target of 1 s is below that floor.

| Option | Result |
|---|---|
| Validate before the outcomes are known | Unsafe: `ValidateBeforeOutcomes` |
| Date a version from its attempt's first lock | Unsafe: `AgeFromFirstLock` |
| A barrier after 3 retries, which the busy key's updates pass | Other bookings' p99 was 1.5 to 2.0 s, and 1.9 to 2.6 s on real nodes. After 6 retries it is 1.3 to 1.5 s. |
| Use a busy key that the snapshot does not read | The other snapshots' p99 fell from 6.0 s to 3.9 and 5.4 s (0.1.0: 2.6 s), for four more fields. The commit "Remove the validation against an unread busy key" removes it. |

Overlapping barriers deferred the second round of an attempt whose locks their readers waited for. With 24
clients on 12 keys of a local network, the slowest snapshot took 1.9 to 5.3 s in three runs. Such an attempt
now passes: 1.5 to 1.8 s.

## No condition without clocks

A one-round read relies on clock rates within a factor of 2. We found no clock-free replacement, and argue that
none exists. Take two runs in which X answers first. In one, U commits on Y before the read begins. In the
other, the request to Y is delayed, T commits on X, and then U on Y. The reader and Y receive the same messages
in the same order, so only durations tell the runs apart, and the same answer is wrong in the second.
`UnboundedClockRate` is that trace. Making X's writers wait needs a lease, since readers vanish. A sequence
number from an earlier contact with Y would do, but a client seldom has one in a large network. What is left is
to validate always, which doubles the median.

## A member's barrier quota

Members' snapshots of several busy keys timed out once their barrier quota was used up. Each owner refilled it
continuously, so the owners reached the threshold at different times and granted different barriers. A barrier
at a minority defers no commit, but still uses the quota. Owners now add 1 s at each multiple of 10 s of the
network time. The share is still a tenth, so such a snapshot can wait 10 s, or longer on slow links, where a
barrier needs more than one refill.

`SnapshotProgressScenarioTest`, 3 nodes, one seed, extended to 100 s:

| Option | Timeouts |
|---|---|
| Before (50 s; the quota ends at 20 s) | 1 of 67 |
| Reject the repetitions of a rejected barrier | 6 of 83 |
| The same, and grant only full leases | 11 of 67 |
| Grant only full leases, which the reader renews at each retry | 12 of 69 |
| **Refill at common instants** | 0 of 122 |
| The same, with full leases and no repetitions | 0 of 115 |
