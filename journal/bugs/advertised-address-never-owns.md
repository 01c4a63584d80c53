# A node that sends from another address than it advertises owns nothing

**Open.** Found by an independent, model-run test.

**How it showed.** Two of three nodes receive at a forwarded address, and send from a second one. A client reaches both, but the shard has one owner after 90 s.

**Cause.** By reading: `ProbeService` probes only a target on the sender's own IP address, so that a mistaken advertised address directs no datagrams at an unrelated host. The node therefore never counts as reachable. The control, in which each router uses one address, passes.

**Fix to try.** Probe another address too, at a low rate and with no more bytes than the request has. That gives up `EligibilityTest#sendsNoProbeToAnotherHostThanTheRequester`: a peer gets the same request from a node with a mistaken address.

**Test.** `EligibilityTest#reachesNodeThatSendsFromAnotherAddressThanItAdvertises`, an expected failure.
