# Recovery: revival, leaving and mass departure

## Problem

A configuration changes only by a vote of its majority, so a shard whose majority is gone stays
unavailable forever. An operator must be able to trade the promises for service, without leaving the
network in a state that breaks them again later.

## Design of a revival

The operator's client plans from the nodes' status and drives three steps:

1. **Check.** Every survivor confirms that it reaches no majority and knows no later revival.
2. **Fence.** Every survivor durably stops its roles in the shard, of any epoch or phase. The fence
   names the revived route, and acts as a Paxos promise against an earlier revival.
3. **Activate.** One survivor merges the records, locks and registers of the others, syncs, and
   becomes the sole owner in a higher multiple of 2^32. The high half of an epoch is its *generation*.
   Revivals that do not know of each other [conflict](conflicts.md).

Ordinary handoffs then grow the shard to 3, 5 and 7 owners.

The route becomes known only after step 3 is durable. The rules that infer "the successors were
active" from a later epoch therefore stay true, and needed no exception for revivals. A fenced role
is held back from them for another reason: its rows are the only other copy until the shard has
grown. It stays until a route of epoch +2 or later with several owners is known, until the lost chain continues, or for 10 minutes after its last use.

| Option | Why not |
|---|---|
| All survivors as the new owners | Activation is no longer one write. A route that is known before a majority is active makes the others drop their copies, and a joining owner that restarts needs its own recovery path. |
| Model it as a `Handoff` from the lost configuration | Survivors can be in different epochs, or in the parent of a split whose other child is healthy, so there is no single predecessor. |
| Take the survivor with the latest state | There is none: each of three survivors can hold a commit that the others lack. `mergesCommitsThatOnlyOneSurvivorHas` builds that case. |
| Raise the lock watermark to now, so that a lost ID cannot commit again | The retention sweep would follow, and delete the surviving decision records days early. |

These were rejected on paper.

## What was not obvious

**A higher epoch does not outrank rows.** A lost owner that returns is the closest peer, so it is
asked to copy the shard at once, seconds before its old rows would be collected. A copy is a merge
by version, so its lost version 6 would replace the revived version 2 everywhere. A node now reports
no progress on a copy from a later generation until its rows of the shard are deleted. Survivors are
exempt only once the new owner confirms that it merged them: a fence alone may belong to an
interrupted revival that chose the same epoch.

**A whole configuration that returns hears from nobody.** Survivors answer a heartbeat for a replaced
epoch with the revived route. After `--create-empty` there is no survivor, and the 7 returning owners
resumed and served their old records; `createsShardEmptyAndOutranksItsReturningOwners` showed it. A
suspended role now looks up its route, for at most 2 s, before it resumes. This narrows the window
and cannot close it: a majority that reaches no other node looks the same as a power cut.

**Adoption cannot repair every backup.** With 3 nodes copied one after another and a restart between
the copies, the latest configuration names incarnations that two of the copies have never seen, and
the shard stayed without a quorum. Letting an adopted store claim any incarnation would disable the
rollback protection for good, so the remedy is a revival, and the command says so. That revival
first reported "no copy is left": without a quorum no handoff records new addresses, so the status
never reached the moved survivors. It now follows the nodes' neighbors while a shard has no quorum.

## Leaving

A request to leave carries a secret that each start writes to the data directory. Only a user who
can read that directory can retire the node, and the command never handles the private key.

On SIGTERM a node drains until none of its roles has an eligible peer outside its configuration.
A draining node announces that it is not eligible, so when all nodes stop together each soon finds
nobody to wait for.

## Mass departure

`MassDepartureTest`: 100 simulated nodes, 50 to 250 ms one way, 2% loss, 10 one-record transactions
per second from 10 clients, 30 nodes crashed at once. One run per seed.

| | Seed 1 | Seed 2 |
|---|---|---|
| Shards: all, damaged with a quorum, without one | 21, 16, 2 | 21, 15, 5 |
| Handoffs until every damaged shard has 7 owners | 17 | 15 |
| Time until then | 24 s | 20 s |
| Transactions on shards with a quorum, all committed | 511 | 378 |
| Their latency, median and maximum | 1.3 s, 3.6 s | 1.3 s, 2.8 s |
| Transactions refused as `unavailable`, all of the others | 104 | 246 |
| Time to the refusal, median and maximum | 2.5 s, 10.6 s | 2.5 s, 10.4 s |
| The same before clients remembered outages | 9.0 s, 10.4 s | 9.1 s, 10.7 s |
| After the owners return: time to all quorums; handoffs | 2 s; 19 | 2 s; 22 |

There is no storm, because one handoff replaces up to three owners. 5 of 21 shards without a quorum
is above the 12.6% expected on average; neighboring shards share owners, so they fail together.

A refusal took the 8 s stall timeout every time. A client now remembers for a minute that a shard
stalled, and gives later calls on it 1.5 s. They still send their requests, so the first quorum or a
new route ends the outage. A client's first refusal, which is every refusal of the command line,
still takes the full timeout.

That short timeout ended a call before its route was in doubt, so a client whose cached owners had all
moved or left made no lookup for the whole minute. Three of 10,000 random seeds (2001245, 2001870,
2002093) showed it as `unsettled_id`. The receipt timers were the wrong guess: the receipts existed, and
the checking client could not reach them. During an outage, a call's first retransmission now starts a
lookup. A lookup when the call stalls would cost the same, and help only the next call. The short timeout
[waits for the answer](bugs/ended-outage-fails-first-call.md) to that lookup.

`MassDepartureProcessTest`: 20 processes on loopback, 6 killed, one run on a loaded machine. Of 3
shards, 1 lost its quorum and 2 were damaged; 3 handoffs restored those within 22 s. Each of 240
transactions was committed or refused as its shards predict. The cluster was ready 11 s after the
restart of the 6, and stopped in 0.7 s. In a cluster of 9, one node handed off its shards and exited
1.1 s after SIGTERM.
