# A node's replies to itself shorten its estimate of the round trip

**Open.** Found by a simulated test that fails with 7 of 8 other seeds.

**How it showed.** On wide-area links, an owner asks about a lock as overdue while its abort is still in progress. No outcome was late in that test.

**Cause.** A node samples its replies to itself, so its slow round trip can be 100 ms.

**Fix to try.** 1e52f5b9 omits those samples. It was [removed](../slowest-percent.md), because three tests of overload failed with it. Trace those failures.

**Test.** `UnpromptedAbortScenarioTest#learnerAnnouncesAbortWhoseProposalItHasMissedWithOtherSeeds` is expected to fail.
