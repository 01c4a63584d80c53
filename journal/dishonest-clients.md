# Rights against a client that runs modified code

**Problem.** The client coordinates its own commit. It counts votes, checks guards, releases locks and
announces outcomes, and the owners believed all of it. A member with `debit` and `credit` could have
released its debit and announced its credit. Any client could also send `Repair`, `Handoff` or a vote.

## Who checks a restricted write

| Option | Verdict |
|---|---|
| Make the one commit protocol safe: decision owners pin a hash of the write set, count every vote and check guards and conservation; locks are identified by attempt and hash | Not built. It adds a round to a transaction that reads nothing, makes every release after a vote a recovery, and changes the stored locks. Every later change of the voted path would have to be proved against a dishonest coordinator again. |
| The client locks and reads, and hands its attempt to a node for round 2 | Rejected. The client can still release or propose that attempt. |
| A node commits the request under the member's own ID | Rejected. The member commits a second attempt of that ID without the receipt's lock. Its receipt means `ABANDON` for the node's attempt, whose credit is already applied. The weakening `DelegateUsesMemberId` is the abstract form. |
| A node commits the request under an ID of its own, and writes the member's receipt like a record | Chosen |

The argument is then isolation. Whatever a member's message can change is a key that it may overwrite
anyway, or a decision record of its own. No other attempt's outcome depends on those. The commit protocol
did not change, and a member with `read,write` pays a hash and two map entries for each request.

The cost is one round trip to the nearest of 7 owners, and a second receipt. The read takes no locks, so
a function on a busy record reruns in place of queueing. A delegate that lacks a route looks it up. Routes
from the member would save that, but would let it aim a node's uploads at any address.

| Run | `lending`, p50 / p99 in ms | `lending-rights` |
|---|---|---|
| `simulate --scale 0.05 --duration 30s --warm-up 5s`, seeds 1 to 3, at 3f208bc2 | 869 to 877 / 1,315 to 1,340 | 1,225 to 1,261 / 1,841 to 2,257 |
| `bench --scale 0.02 --duration 40s --warm-up 10s`, 20 processes with C1 only, one run | 872 / 1,295 | 1,393 / 2,089 |
| Node CPU for each booking in that run | 49.9 ms | 65.2 ms |

Sending the request twice took the simulated p99 from 2,079, 1,990 and 2,251 ms to 1,874, 1,894 and 2,118 ms.
With 300 simulated nodes the median was the same. Larger networks, whose delegates may lack routes, are not
measured.

One run reported a late settlement. No node had received that request: the benchmark had counted a late reply
to the client's previous call. It now matches replies by their request IDs.

## Scoping IDs

| Option | Verdict |
|---|---|
| The first user of an ID owns it | Rejected. A lock shows its ID to every reader of the key, who could get there first. |
| Map any UUID into the member's own space | Rejected. An administrator who resolved the unmapped ID would be told *aborted* about a commit. |
| A longer ID | Rejected. It breaks UUID columns, outboxes and the packed outcomes. |
| A 24-bit network tag and a subject tag beside it | Rejected. With 24 random bits left, two clients of one busy subject collide within hours. |
| One 32-bit tag of network and subject, and UUID version 8 | Chosen |

That leaves 42 random bits for each subject and millisecond, and a foreign ID matches one of a member's
two tags with a probability of 2^-31. The version tells an administrator's client that it may only resolve
the ID. The outcome takes one more byte.

Owners index their state by attempt ID alone, so a member could have named another's attempt under its own
transaction ID. The attempt ID is now a hash of the transaction ID and a nonce. Check bits inside the 64
bits would either be searchable or make honest attempts collide.

## A final refusal

A duplicate of a refused request must not run again after the delegate has forgotten it. Committing an
aborted receipt for each refusal would make a payment without a quorum *unknown*, and an expiry would rest
on clocks. A ticket from the node's counter needs neither. The request for it overlaps with the read, and
its first answer selects a live, near delegate.

## Which call committed

A call first guessed from the request's fingerprint whether a receipt was its own. Under faults, 35 first calls
of 18,320 commits reported `byEarlierCall`, and twice two concurrent calls both claimed one commit. A delegated
fingerprint now has 24 random bits, which leaves 40 for the request. A delegate that was cut off from the
other nodes also refused 34 payments; it now gives no ticket, and the call tries one more owner.

## What the audit of each message found

| Message of a member | Harm | Now |
|---|---|---|
| A subscription | It started recovery, so any pair of IDs could abandon an attempt or abort an unused ID | It creates no state |
| A subscription, or a read of a receipt | It showed unreadable keys, or the request's fingerprint | Positions only; no fingerprint |
| `COMMIT` without a write | The read lock stayed for good, and with it every shard's old outcomes | Dropped once a quorum lacks the write. With a delay of 5 s before that check, handoffs 4 s apart passed the lock on for a minute (seed 4006152 at 4f705520). |
| An `add` under which it then put text | An exception in every owner's fold | The value stays |
| Two values for one version | Digests never matched | Merges have a total order |
| A huge expected version | The record could be neither written nor imported | Capped; a record above the cap goes through a delegate |
| Progress, or a repeated proposal | Locks for good | Recovery after 20 s |
| Barriers | With `read` alone, 4 s of delay for every write | A tenth of the time |
| A malformed request that a barrier or a handoff defers | Its exception, in a later task, stopped the node | Checked first, or caught |
| A route request that names a late epoch | The shard did not resume for 60 s after a power cut | Ignored from members |

The audit missed the last two. The random runs build messages of every kind by reflection, and found the
route request in their first 80 seeds and the barrier in about 2,000.

## Timestamps ahead

A member could lead by 2 hours, and other transactions then needed extra rounds for as long.

| Option | Verdict |
|---|---|
| Seconds beyond network time | Rejected. It locks members out of records that a wrong clock has written. |
| Seconds beyond the horizon, which every admitted timestamp raises | Rejected. Network time never overtakes the horizon, so each restart's 10 s lease would add up for good. |
| 30 s beyond network time, or the highest timestamp in use, which nodes exchange and which advances at half speed | Chosen |

The first version refused the first read and the first commit of an honest member whose network time was 10
minutes ahead. It learned the right time, but retransmitted the old timestamp. Both now start over.

## Addresses that a member names

A decision owner knows its co-owners, and a record owner the possible holders of a value. In a large network a
record owner does not know the decision owners, and a lookup would cost a round trip. Vote copies therefore have
a budget for each request. A limit for each address was rejected: a member could name a real node and use it up.

## Exports and uploads

Ten read locks a second, each followed by a `COMMIT` without a write, made an export fail within 0.4 s in the
simulator. Skipping every such lock would lose an honest change that only a later epoch has. The export now
skips it once a quorum read shows that the pin's epoch is current.

One forged piece made the owners discard another client's upload of the same value. Pieces are now indexed by
key and hash.

## Not solved

- A member that keeps sending timestamps 30 s ahead keeps causing extra rounds. Each restart of a node that it
  has reached adds up to 10 s to the timestamp bound, which network time regains in 20 s.
- A named address still gets vote copies within the budget, one outcome request for each lock, and the
  transport's handshake.
- A handoff during an export, together with a `COMMIT` without a write, still makes the export start over.
- A member that knows a whole large value can see that an owner has cached it.
- The inbound queues are fair by address, not by subject.
