# `FallbackClient` stayed on a path that drops large datagrams

**Found by** reading the code, and reproduced with a relay that drops datagrams above 1,100 bytes.

**How it showed.** A put of 5,000 bytes ended as unknown at its timeout, although a gateway was reachable.

**Cause.** Any arrival counted as proof that UDP works, and probes and their replies were small.

| Option | Result |
|---|---|
| Pad every probe | Not built. The replies to other small requests would still count as arrivals. |
| Use the transport's [detection](mtu-black-hole-owner-kept.md) | Not built. It takes 15 s, and needs an upload. |
| Follow an answered probe with one of two chunks (chosen) | Calls do not wait for it. If it has no answer in 3 s and a small one then has, the client moves. A return to UDP needs its answer too. |

Probes follow the start, a network change, silence and an unanswered call. A path that changes without one of those is not noticed until then.

**Open.** The probe tests only the direction to the node, and any one node's answer passes it. A model-run tester reproduced both gaps on real processes.
Moving after every unavailable call would cover them, but one lost shard would then send all phones to the gateways.

**Test.** `FallbackClientTest#usesGatewayWhilePathDropsLargeDatagrams`.
