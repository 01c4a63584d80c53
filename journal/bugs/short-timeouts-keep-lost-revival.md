# A client with short timeouts never left a lost revival

Found by a model-run tester on real processes: after a second restore of one backup, a gateway with timeouts of 5 s still failed 105 s later.

A client takes a route that conflicts with its cached revival only after an outage, and only a single call that had been silent for 8 s recorded one.
The route cache now also adds up the silence of successive calls. With a timeout of 1 s no call even looked up a route, so such a call now does that at its end. Recording an outage for them was not tried, because it also shortens the stall time of later calls.

`RepeatedRevivalScenarioTest#clientLeavesRevivalWhoseOwnersAreLost` has timeouts of 20, 5 and 1 s.
