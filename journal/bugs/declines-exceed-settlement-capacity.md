# A node admits more declines than its CPU can settle

**Found by** a simulated test of the fix for [declines](declines-delay-settlement.md).

**How it showed.** 3 nodes with delays of 250 to 300 ms and a CPU slowdown of 30 served 200 declines a second
for 25 s. 30 s later, 1,634 of those IDs had no stored outcome. The 20 orphans behind them all had one, as
the aborts of declined IDs come last. With no CPU limit, no ID is late.

**Cause.** A declined ID's abort starts 15 s after its admission, and the admission limit sees only the
current delay. Overload also shrinks the window of aborts, so under a lasting load their backlog grows.

Two attempts failed, each in one run of 90 to 120 s with slowdowns of 15 and 30:

| Attempt | Result |
|---|---|
| The window keeps growing up to twice the target delay | Most declined IDs were still late |
| The wait of aborts counts as delay in the admission limit | IDs were late until the limit acted. It then admitted almost nothing for 20 to 35 s, and the cycle repeated. |

Any such feedback comes 15 s late.

**Fix.** The client commits the aborted receipt itself, in one attempt that starts when it reports the refusal. The cost is then
part of the load that the admission limit sees. That covers declines and refusals for a guard, a version or a conflict, but not
`unavailable`, whose owners must get no more work. The decision owners' timers remain for an attempt that fails. Their separate
priority for declined IDs is deleted.

**Cost.** A refused call sends 2 more rounds to its decision owners, after its result. The nodes admit 1,773 of the
test's 5,000 declines. A client that exits at once leaves a lock on the receipt until the next recovery.

**Test.** `SettlementBoundScenarioTest.admitsNoMoreDeclinesThanItCanSettle`. Without the fix, 1,405 IDs are late.
Clients that vanish cause [the same backlog](orphans-exceed-settlement-capacity.md).
