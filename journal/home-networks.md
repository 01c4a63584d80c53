# Nodes behind home routers

**Problem.** A node needed a fixed, reachable address from its operator, so no laptop behind a router
could own a record.

## A changing address

| Option | Verdict |
|---|---|
| Restart the state machine under the new address | Rejected. It would stop voting and lose its uptime at each change. |
| Adopt whatever peers observe | Rejected. Behind a NAT, co-owners could reach that address and clients could not. |
| Probe the observed address first, and change in place | Chosen. Co-owners rename the owner in one handoff. |

A failed probe counts toward losing reachability only if the asked peer answered a query in the same
round. Otherwise a partition would make every node give up its shards.

A peer probes only the requester's own host, so that a mistyped address reaches no stranger. That is
why containers with published ports never became owners: their datagrams come from the bridge. A peer
now also probes its own host. Java cannot read a datagram's destination, so a wildcard node with
several addresses in one IP version opens a socket for each.

A node's IPv6 address is not probed. Clients use it only while no IPv4 datagram has reached them, so
a wrong one is no worse than none.

## Port mapping

`portmapper` 2.0.6, of January 2023, has all three protocols. jUPnP is released more often, but has
only UPnP and needs its own HTTP transport. The library's network thread died when the laptop's
address changed, and no later discovery sent anything; each discovery now has new threads.

`release/check_home_network.py`, two runs: all nine nodes owned shards 40 and 46 s after the start, and
12 to 33 s after each change of address. All 219 bookings committed, half of them over IPv6 only. In an
earlier run, finding a restarted UPnP router again took 52 s. A node whose running router changed its
address kept both shards, but needed 11 and about 22 s to notice; why it took that long is unknown.

## Yielding to other traffic

A CUBIC flow on a 10 Mbit/s link with a queue of 100 ms and no other delay, beside real nodes. Alone
it reaches 9.6 Mbit/s. One run each, on a busy machine.

| Beside | Before | After | The background work alone, before and after |
|---|---|---|---|
| A shard copy | 0.6 | 8.6 | 10.0, 9.8 |
| An import | 1.7 | 8.9 | 10.0, 7.6 |

An import has 4 sockets and a connection from each to every owner, so even minimal congestion windows
would fill half of that link. It limits its batches instead.

**Failed:** giving the import the copy's allowance for jitter left TCP 1.1 Mbit/s, because its own
bursts count as jitter. It now measures jitter [between its batches](bulk-speed.md).

A router whose queue stays below 15 ms gives no signal. That case was not measured.
