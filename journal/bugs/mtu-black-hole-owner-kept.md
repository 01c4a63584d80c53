# An owner that received no large datagram was never replaced

**Trigger.** A path drops packets above about 1,100 bytes with no ICMP error. Heartbeats pass, so the owner looks healthy,
but it gets no write above one datagram and no page of a repair. Its shard has no slack, and the next failure stops large writes.

**Options.**

| Option | Why not, or why |
|---|---|
| Smaller datagrams after a probe, as in RFC 8899 | A chunk's index implies its offset, so the size is part of the wire format. The paths are rare: IPv6 guarantees 1,280 bytes, and QUIC requires 1,200. |
| Pad every heartbeat | About ten times the idle traffic of a volunteer's laptop. |
| A second detector for stalled transfers | A second opinion on failure, with its own quorum rule and recovery. |
| Pad heartbeats only while transfers stall (chosen) | No cost on a healthy path. The failure detector's majority rule decides, and the padded heartbeat is also the probe for recovery. |

The evidence is the first chunk of a transfer, which always fills its datagram. A repair page supplies it as soon as the owner has missed
a large write. The time of the first unacknowledged chunk outlasts the transfer; otherwise each abort after 15 s would end the padding.
A silent peer gets no padding, so a restarted one is greeted with a small datagram.

**The first fix was half of one.** It padded only heartbeats, passed three simulated cases, and failed on real nodes. The owner was
suspected, but its substitute had asked that owner for the first page. A page may take 120 s while small probes are answered, and the short last chunk of
each attempt extended that by 120 s more. Probe replies are now padded too, and a last chunk alone is no progress.

**Test.** `PathMtuScenarioTest` failed before the first change. Only the run on real nodes showed the second cause, which `BulkTransferTest` covers in the transport.
