# An idle watch misses an owner that returns at a new address

**Open.** Found by an independent, model-run test.

**How it showed.** Two of three nodes are down for 7 minutes, and one returns on another port. Watches of idle clients stay `DISCONNECTED` for another 49 to 180 s. By the code, the delay is up to half of the outage, and at most 1 hour.

**Cause.** `KeyWatch.renewAtNextOwners` excludes the owners that have answered, so it never asks the node that has the new route. No route lookup runs before its retry timer.

**Fix to try.** Renew at one reachable owner too, whose reply has the new epoch.

**Test.** `MovedOwnerWatchScenarioTest#watchFindsOwnerThatReturnsAtNewAddress` is expected to fail.
