# `FallbackClient` stayed on a path that drops large datagrams

**Found by** reading the code, and reproduced with a relay that drops datagrams above 1,100 bytes.

**How it showed.** A put of 5,000 bytes ended as unknown at its timeout, although a gateway was reachable.

**Cause.** Any arrival counted as proof that UDP works, and probes and their replies were small.

| Option | Result |
|---|---|
| Pad every probe | Not built. The replies to other small requests would still count as arrivals. |
| Use the transport's [detection](mtu-black-hole-owner-kept.md) | Not built. It takes 15 s, and needs an upload. |
| Follow an answered probe with one of two chunks (chosen) | Calls do not wait for it. If it has no answer in 3 s and a small one then has, the client moves. A return to UDP needs its answer too. |

That probe tested only the direction to the node, and any one node's answer passed it. A model-run tester reproduced both gaps on real processes.

| Option for the rest | Result |
|---|---|
| Move after every unavailable call | Not built. One lost shard would send all phones to the gateways, and the first call would still fail. |
| Infer the loss from a transfer of which only the short last chunk arrives | Not built. A transfer of more than 12 chunks never sends its last one. |
| Smaller chunks | Not built. The chunk size is part of the wire format. |
| Pad the reply to a padded probe, and probe the latest 16 recipients once a step has taken 3 s (chosen) | The stalled call itself moves. A lost or closed shard answers both probes or neither, so its clients stay. |

**Cost.** A padded probe and its reply have about 1.4 kB each. A recipient is probed once, and again only after a network change, an unanswered call or its eviction.
A client that loses every padded probe to one node for 3 s by chance moves needlessly, for a minute. If only some paths drop large datagrams,
the client returns to UDP each minute, and its next such call stalls again.

**Tests.** `usesGatewayWhileOnlyLargeRepliesAreDropped`, `usesGatewayWhileOnlyPathOfOwnerDropsLargeDatagrams`, `staysOnUdpWhileCallStallsOnWorkingPath` and
`FallbackClientTest#usesGatewayWhilePathDropsLargeDatagrams`.
