# Values in grants

**Not in the product.** fd589669 has it, and the next commit removes it: p99 was worse with two of three seeds, and nobody has reviewed it for forks.

## Problem

The targets in `standard` are 45 kB on the phone and 180 datagrams sent by nodes for each booking. **Both are still missed.**

## Where the traffic goes

Simulator, `--scale 0.02 --nodes 200 --install-routes --datagrams`, seed 9, for 12 s, with a temporary counter of messages by kind.
The phone transferred 62.2 kB in `standard` and 11.7 kB in `lending-rights`, where a delegate is the coordinator.
Counts include messages that a node sends to itself, and kB exclude datagram headers.

| For each booking: messages, kB | `standard` | `lending-rights` |
|---|---|---|
| Read locks | 36, 7.9 | 68, 16.8 |
| Grants | 36, 13.4 | 62, 11.0 |
| Writes | 27, 12.4 | 26, 8.3 |
| Acknowledgements; their copies | 33, 2.6; 30, 2.5 | 30, 2.6; 25, 2.3 |
| Proposals and other register requests | 10, 10.9 | 10, 6.1 |
| Accepts, promises and their copies | 24, 2.4 | 19, 2.2 |
| Progress | 8, 0.8 | 20, 1.8 |
| Outcome announcements | 30, 2.6 | 41, 3.8 |
| Subscriptions, outcome queries and their replies | 36, 1.9 | 55, 3.0 |
| Reads among nodes, without their replies | 12, 0.6 | 14, 0.7 |
| DHT queries and replies, with cold route caches | 36, 8.6 | 353, 133 |
| Disk batches | 85 | 109 |

## Change

Three of 7 owners omit a value of 32 to 1,024 bytes, so each quorum of 4 has a grant with a value. The attempt ID selects them.
The nearest owners would be no better, because the round waits for a quorum anyway. An owner still sends a value that is under 5 s old or has
a predecessor, which its co-owners may lack. If the value in the quorum is stale, a later grant or a download brings the newest one.
No quorum rule changes, and a downloaded value is matched by version and timestamp, as a large one is.

Simulated `standard --scale 0.01 --nodes 30 --install-routes` for 50 s, seeds 1, 2 and 3. Each booking p99 rests on 10 bookings,
and each p99 of the lock release on one or two.

| | Before | After |
|---|---|---|
| Grants, kB | 13.3, 14.0, 13.7 | 10.0, 10.6, 10.5 |
| Booking p50, ms | 874, 892, 888 | 878, 892, 880 |
| Booking p99 | 1,347, 1,540, 1,404 | 1,350, 1,577, 1,562 |
| Booking p99.9 | 2,892, 1,960, 3,958 | 2,068, 1,818, 2,133 |
| Lock release p50 | 1,020, 1,054, 1,144 | 1,015, 1,047, 1,090 |
| Lock release p99 | 2,179, 2,474, 2,110 | 2,308, 5,057, 2,000 |

Booking p99 is higher in all three seeds, and these runs cannot tell that from noise. Seeds 2 and 3 had no download; seed 1 was not counted.
Message sizes decide how the simulator bundles datagrams, so the two builds do not get the same losses.

## Not built

The gains are calculated from the counts above.

| Option | Gain | Obstacle |
|---|---|---|
| Values from 2 owners | 2.3 kB more | One quorum in 7 has no value |
| Proposals without values | 8 kB | A recovery could not deliver the writes |
| Proposals to the 5 nearest owners | 2.9 kB | Two losses then cost a retransmission, in about 3% of bookings |
| One copy of a value for an owner of both the record and the receipt | 1.6 kB | Two messages would depend on each other |
| No credential beside a progress message | Under 1 kB | None known |
| Probes of an overdue lock's decision shard in the order of rank | At most 24 messages | It needs runs of `regional` |
