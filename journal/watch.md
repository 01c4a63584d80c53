# Watch

## Problem

An app wants the changes of a few keys in version order and never half a transaction, from owners
that fail and change, at a phone whose address changes, with little traffic while nothing happens.

## Options

| Option | Verdict |
|---|---|
| Poll with snapshot reads | Correct and stateless, but a 1 s delay costs 14 datagrams a second for each shard, idle or not. |
| Owners push values | A push shows one shard's part of a transaction, and an owner cannot name the version of a guarded update before it is folded. The client would have to rebuild the snapshot rule. |
| Durable subscriptions that move with handoffs | More state to merge, and a lost datagram still needs a renewal to be noticed. |
| A standing subscription, with a notice for each commit | A record with 100 commits a second would send a phone 700 datagrams a second. |
| **A leased subscription for one notice, which prompts a snapshot read** | Chosen. Only reads produce results, so the subscriptions cannot make one wrong, and the client sets the pace. |

The first four were rejected on paper.

A subscription names the commit timestamp that the client has. Versions would not do: a committed
guarded update has a timestamp at once and a version only later. A quorum of subscriptions includes
an owner that holds a lock of any later commit, and so learns its outcome. An owner that leaves the shard
tells its watchers to subscribe again. Everything else (loss, a restart, a full table, a new client
address) is repaired by the renewal every 20 s, which is below the 30 s after which many NAT devices
drop a mapping. An idle watch costs one request to each owner and one reply per renewal.

## A wrong guess

With a guarded update every 15 ms on links of 5 to 15 ms, the first version delivered versions 0 and
200 and nothing between. The guess was that folds overtook held reads, and owners were changed to
answer from the row as it had been on arrival. That changed nothing. The message trace showed reads
completing: the client was configured to repeat a snapshot until two rounds agree, which never
happens on a record that changes during every round. A watch now always reads in one round, and the
change to the owners was dropped. Any other read in the two-round mode still starves on such a record.

## Checks

Every random simulation runs a watch and gives its snapshots to the history checker, each with the
previous delivery as its start time, so that a falling version is a violation. After the faults the
watch has 40 s to reach the final versions. Seeds 1 to 300 delivered 5,812 snapshots with no failure.

## Connection state, many watchers and idle traffic

Three faults were reported from use: a watch stayed silent through an outage of 50 s, subscriptions
beyond 1,024 for a key were dropped with no sign, and 1,000 watchers of a busy key raised unrelated
latency from 33 to 700 ms.

**Pacing.** "The client sets the pace" was the cause of the third: each watcher loops through notice,
read and subscription as fast as the owners answer, so enough watchers fill any queue. A minimum
interval at the client would only move the limit. The owners of a shard now send 1,000 notices a
second in all, in turn over the keys, so a lone watcher does not wait behind a crowd. A subscription's
reply has to conceal a newer commit while its notice is queued, or it would start the read anyway.
Each owner shuffles its watchers; in equal order all 7 would spend their notices on the same ones.
With the work bounded, the limit for each key had no purpose. At the limit for a node, the reply says
so, and the watch reports `POLLING`.

Seven node processes and the clients on 8 cores of loopback, a key with 20 commits a second, one run each:

| | Unrelated transaction, p50 / p99 in ms | With 1,000 watchers | Snapshots a second | All current after the last commit |
|---|---|---|---|---|
| 0.1.0 | 8 / 14 | 58 / 98 | 17,200 | 0.03 s |
| Paced | 8 / 14 | 8 / 15 | 1,000 | 0.99 s |

**Idle traffic.** Renewing at a quorum in place of all 7 owners would cost about 3.3 MB a day, and a
longer interval would lose NAT mappings. Any one owner almost always learns of a commit, so a watch
renews at 2 owners in rotation, and asks a quorum only when one is silent. While disconnected it sends
those 2 requests once each, to owners that have not answered, and makes a full attempt after half of
the outage so far, at most hourly. The price: the loss of a majority can take two renewals to notice.

| UDP payload in a simulated day, MB | Connected | 4 of 7 owners down | All down |
|---|---|---|---|
| Before, as reported | 5.7 | 7.5 an hour | not measured |
| Rotation, backoff by a quarter of the outage | 4.00 | 3.90 | 4.29 |
| No padding for a 1 kB reply, backoff by half | 1.70 | 1.47 | 1.77 |
