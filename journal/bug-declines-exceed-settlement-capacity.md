# A node admits more declines than its CPU can settle

**Found by** a simulated test of the fix for [declines](bug-declines-delay-settlement.md).

**How it showed.** 3 nodes with delays of 250 to 300 ms and a CPU slowdown of 30 served 200 declines a second
for 25 s. 30 s later, 1,634 of those IDs had no stored outcome. The 20 orphans behind them all had one, as
the aborts of declined IDs come last. With no CPU limit, no ID is late.

**Cause.** A declined ID's abort starts 15 s after its admission, and the admission limit sees only the
current delay. Overload also shrinks the window of aborts, so under a lasting load their backlog grows.

**Not fixed.** Two attempts failed, each in one run of 90 to 120 s with slowdowns of 15 and 30:

| Attempt | Result |
|---|---|
| The window keeps growing up to twice the target delay | Most declined IDs were still late |
| The wait of aborts counts as delay in the admission limit | IDs were late until the limit acted. It then admitted almost nothing for 20 to 35 s, and the cycle repeated. |

Any feedback comes 15 s late. Admission would have to charge for the abort when a call declines.

**Test.** `SettlementBoundScenarioTest.admitsNoMoreDeclinesThanItCanSettle` is expected to fail.
