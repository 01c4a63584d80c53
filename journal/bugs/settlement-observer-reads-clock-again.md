# The benchmark reported a late settlement because it read the clock twice

Found by a benchmark run that killed a large part of the nodes, and reported one `late_settlement`. The benchmark was at fault.
That run's files were not kept, so its diagnosis could not be checked again. The test reproduces the mechanism.

**Cause.** If only the victims of an outage know an ID, its 30 s start when they return. `SettlementObserver` records that as an outage
of the coordinator, which the checker applies only to a call that it overlaps. The observer took the outage's start from its own
reading of the clock, 119 µs after the call's recorded end, so the checker ignored it. A simulated clock does not advance between the two readings.

**Fix.** The observer uses the call's recorded end. The checker, and the condition under which the outage is recorded, are unchanged.

**Test.** `SettlementObserverTest`, which reports `late_settlement` without the fix. The benchmark run was not repeated.
