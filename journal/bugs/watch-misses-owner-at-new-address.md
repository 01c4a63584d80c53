# An idle watch misses an owner that returns at a new address

Found by an independent, model-run test.

**How it showed.** Two of three nodes are down for 7 minutes, and one returns on another port. Watches of idle clients stay `DISCONNECTED` for another 49 to 180 s. By the code, the delay is up to half of the outage, and at most 1 hour.

**Cause.** `KeyWatch.renewAtNextOwners` excludes the owners that have answered, so it never asks the node that has the new route. No route lookup runs before its retry timer.

**Fix.** One of the two renewals of a disconnected watch goes to an owner that answers. The watch subscribes anew if the reply has a new route.

**Cost.** Such a watch tries one silent owner every 20 s, not two.

**Failed attempt.** A third renewal raised an idle watch's traffic to 2.14 MB a day, above the tested 2 MB.

**Test.** `MovedOwnerWatchScenarioTest#watchFindsOwnerThatReturnsAtNewAddress`, an expected failure before the fix.
