# map-port-needs-net-tools

**Found by** an independent, model-run test of the libraries against their own documents.

**How it showed.** On a host without `netstat`, `route` and `ifconfig`, `--map-port` never found a NAT-PMP router at
192.168.178.1.

**Cause.** The library takes candidate routers from the output of those commands, and from a list of common addresses.

**Fix.** The gateways in `/proc/net/route` are candidates too.

**Cost.** None.

**Test.** `PortMappingTest.readsGatewaysOfRoutingTable` covers the parser. The discovery ran by hand, against
`miniupnpd`.
