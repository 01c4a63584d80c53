# A client on a slow link never asked the nodes of its invite

Found by random seeds 299783 and 302739 at 08135469, which failed with `unavailable`. No data was lost.

**Symptom.** Every owner that a client knew had moved. Its invite had current addresses, but its read failed after 8 s.

**Cause.** Its slow round trip was 2.4 to 3 s, so a route request was sent only twice before the read stalled. Each recipient was drawn from the
invite or from the route cache with equal chances. In 302739 all came from the cache.

**Fix.** A retransmission has at least one node of the invite, until it has 8 recipients anyway.

**What is left.** In 299783, four of the invite's six nodes were gone, and the client asked three of them. The next call continues with the others.

**Test.** `StaleRouteScenarioTest.clientWithSlowRoundTripsAsksNodeOfItsInvite`, and its mutation.
