# A client keeps a path that no longer works, or never finds the one that does

**Found by** a model-run test of network changes, as `client-stays-on-lost-ipv4` and `nat64-client-cannot-commit`.

**Cause.** One IPv4 datagram made `AddressSelector` use IPv4 until the socket was replaced. That took total silence, which a
reply from an IPv6 address of the invite prevented. An IPv6 reply likewise counted for good. Behind NAT64 only the invite's host names
were translated, by DNS64, and the IPv4 literals in routes were not.

**Fix.** Every path has one state: a reply makes it working, and a request that then gets no reply in 2 s ends that. With no working
path to a node, a message goes over all of them. NAT64 is a third path. Its prefix comes from `ipv4only.arpa`, which is looked up only
while IPv4 is not working, for a public destination, on a host with an IPv6 address. Private addresses are never translated.

| Option | Why not |
|---|---|
| One `SilenceDetector` for each IP version | It replaces the socket, which the working version does not need. |
| One state for each node's IPv4 address | A booking meets about 35 new nodes, and each would get every first request twice. |
| Deriving the prefix from the invite's synthesized addresses | It needs a host name in the invite, and that node's IPv4 address. |

**Cost.** After 2 s in which no node answers over IPv4, messages to dual-stack nodes are sent twice until one does. Not measured.

**Tests.** `AddressSelectorTest`.
