# Discovery: finding the closest live peers, and the owners of a shard

## Problem

A handoff needs the true closest eligible peers of a shard's point: a lookup that misses a live
peer starts a needless handoff, and a second one to undo it. Lookups run over 50 to 300 ms of
one-way delay with 2% loss, past dead and ineligible peers. A reply must fit one datagram, which
holds about 18 peers beside a route, and an idle node may send about 200 B/s.

## Method

`OverlayMeasurement`, in the tests of `org.quorate.node.dht`, runs the production state machine on
an in-memory network with that delay and loss. All nodes join through one address: 1,000 in 20 s, or
10,000 in 100 s. Each lookup figure is from 1,000 lookups of random positions. A lookup is *exact*
if it returns the true 16 closest eligible peers with their incarnations; a table is exact if it
holds those of its node's own position. Bytes are those sent, with 110 header bytes per datagram
and every request padded as if its address were unvalidated. Times are simulated. Each row is one
run with seed 1 unless it says otherwise, so 999 against 1,000 is noise.

## Result

| Nodes | Exact, idle | p50 / p99, ms | Hops | Queries | Exact just after 20% die | p50 / p99, ms | Idle, B/s | Join, kB |
|---|---|---|---|---|---|---|---|---|
| 1,000 | 1,000 | 1,235 / 1,925 | 2.7 | 27 | 999 | 2,961 / 4,166 | 121 | 148 |
| 10,000 | 1,000 | 1,476 / 2,278 | 3.5 | 41 | 999 | 3,182 / 4,641 | 127 | 276 |

The second row predates the last option under "Joining". Hops are the longest chain of referrals in
a lookup. Nothing was run at 40,000 nodes.

The run at 10,000 nodes was stopped before its partition phase ended. With 800 nodes split at
random for 15 minutes, every table was exact 30 s after the partition healed.
With 128 shards on 1,000 nodes, 1,000 route lookups from random nodes all found the current
route, in 608 ms at p50 and 1,236 ms at p99, and a node filled its whole map 7.1 s after the first
request from a client.

## Lookups

| Option, at 1,000 nodes | Exact, idle | Exact after 20% die | p50 idle, ms | Queries | Join, kB |
|---|---|---|---|---|---|
| Requests list the known peers; all remaining queries at once on convergence (**chosen**) | 1,000 | 1,000 | 1,249 | 28 | 221 |
| Textbook replies: the 16 closest, whatever the requester knows | 1,000 | 432 | 1,233 | 27 | 275 |
| Never more than 3 queries in flight | 999 | 1,000 | 2,439 | 19 | 163 |

All three rows predate the last option under "Joining", hence their join traffic.

With textbook replies every responder names the same 16 peers, so each dead one hides a live one.
A request therefore carries a 4-byte fingerprint of each known candidate and a distance limit, and
the reply holds only new peers. The fingerprints mostly replace padding, which the request needs
anyway under the limit on amplification. They cover the address, so a peer that moved is new. The
same mechanism passes ineligible peers.

**Transmissions.** With three per query, 0 to 3 of 1,000 lookups were inexact, which matches 16
peers each losing three exchanges in a row (0.04³ each). A fourth within the same timeout lowered
that to 0 or 1. The cause of the remaining misses was not traced.

**Dead peers.** A slow candidate's substitute is queried at the first retransmission, so timeouts
overlap, but an exact answer still has to wait for one: about 2.1 s here, and at least 1 s on any
network. For the next 30 s that node's lookups query the peer and do not wait for it. A route lookup
ends at the first owner that confirms a newer route, and then waits for no timeout.

## Idle traffic

The table holds the 32 nearest peers and 8 for each shorter prefix. Every 6 s a node sends the
fingerprints of its neighbors to the peer that it has heard from least recently, alternating between
neighbors and the whole table. That one exchange tests liveness, fetches missing neighbors and
samples a clock. Buckets are looked up only while they have fewer than 4 entries.

| Merging partitions | Idle, B/s | Exact tables of 800, 30 s after healing |
|---|---|---|
| Every 30 s, try a bootstrap, remembered or failed peer that the table lacks | 325 | 800 |
| Every 30 s a failed peer; the others every 5 minutes (**chosen**) | 121 | 800 |

The wrong guess was that a bootstrap peer missing from the table suggests a partition. In a large
network it is missing from almost every table, so every node ran a useless lookup twice a minute,
all through the same peer.

## Joining

Nodes that join together can miss each other, and the first version repeated the lookup of its own
position up to three times for that reason. The table sums inexact tables over seeds: 20 seeds of
100 nodes started at one instant, and 2 seeds of 1,000 nodes started within 1 s.

| Option | 100 nodes, after 2 / 4 / 6 s | 1,000 nodes, after 2 / 4 / 8 s | Join at 1,000, kB |
|---|---|---|---|
| Up to three lookups; the exchange interval doubles | 810 / 5 / 0 | 226 / 19 / 14 | 191 |
| One lookup; it doubles | 809 / 4 / 0 | 206 / 19 / 15 | 156 |
| One lookup; it grows by half (**chosen**) | 702 / 2 / 0 | 190 / 0 / 0 | 159 |

The repeats gained nothing. The 15 inexact tables of the second row all came from one node that its
neighbors did not know, and were exact 5 s later. The likely cause is a node that joins early, when
its neighbors are far away, and has backed off by the time its true neighbors arrive. A slower
backoff of the cheap exchange, from 250 ms after each change, removed the case.

## Decisions made without a measurement

- **Reachable peers enter tables before they are eligible.** Otherwise a network that restarts as a
  whole would have no overlay, and no route lookups, until the eligibility time had passed.
- **A probe goes only to the IP address that the request came from**, at the advertised port, so a
  wrong `--advertise` sends no probe to an unrelated host. The cost: a node whose outbound address
  always differs from its advertised one never became eligible, so an advertised address is
  [now probed too](bugs/advertised-address-never-owns.md).
- **The first clock samples are held** until two peers have answered, one agrees with the local
  clock, or 3 s have passed. The median of two samples cannot exclude a wrong one, and the network
  clock forgets its samples when the wall clock jumps.
- **A listing of routes stops at the first one that was not checked recently.** It may belong to a
  shard that has split, and the client would skip all of its descendants.
