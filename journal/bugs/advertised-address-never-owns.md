# A node that sends from another address than it advertises owns nothing

**Found by** an independent, model-run test.

**How it showed.** Two of three nodes receive at a forwarded address, and send from a second one. A client reaches both, but the shard has one owner after 90 s.

**Cause.** `ProbeService` probed only a target on the sender's own IP address, so that a mistaken advertised address directed no datagrams at an unrelated host. The node therefore never counted as reachable.

**Fix.** A request says whether the operator has given its address, and peers then probe it on any host. They still send nothing to a guessed or former address,
to a loopback address, or to a private one for a node that sends from a public one. The same three nodes then had 3 owners.

**Cost.** A mistaken `--advertise` makes peers send small encrypted datagrams to that address: at most 12 in the first 100 s, and then about one a minute. A peer gets the same request for a right address and a wrong one.

**Rejected by reading.** The node could first confirm the address with a probe of its own. That needs a router with hairpinning, which the failing setup lacks.

**Tests.** In `EligibilityTest`, `reachesNodeThatSendsFromAnotherAddressThanItAdvertises`. `sendsFewProbesToMistakenAdvertisedAddress` and `sendsNoProbeToAddressThatIsGuessedOrLocal`
replace the test that forbade every probe of another host. `mutations/advertised-addresses.toml` breaks each rule.
