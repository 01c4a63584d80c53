# A node's replies to itself shorten its estimate of the round trip

**Fixed.** Found by a simulated test that fails with 7 of 8 other seeds.

**How it showed.** On wide-area links, an owner asks about a lock as overdue while its abort is still in progress. No outcome was late in that test.

**Cause.** A node sampled its replies to itself, so its slow round trip could be 100 ms.

**Fix.** A node omits those samples, unless it is the only owner. The same change was once [removed](../slowest-percent.md), because three tests of overload failed with it.
This time one did: `LoadStepScenarioTest#refusesNothingSoonAfterStepThatOverflowsTheQueues` committed 121 of 125 calls. Its margin was [known to be small](overload-collapse.md), and it passes with the [cheaper rounds under overload](hot-record-overload.md).

**Cost.** On wide-area links, a node retransmits after a real round trip, where it could do so after 100 ms.

**Test.** `UnpromptedAbortScenarioTest#learnerAnnouncesAbortWhoseProposalItHasMissedWithOtherSeeds`.
