# Declined transactions delay the outcomes of others

**Found by** an independent, model-run test of the commit protocol.

**How it showed.** On 3 nodes with delays of 50 to 300 ms and no fault, 200 transactions a second read a key
and declined. Of 40 IDs whose client was killed, 12 to 16 had no outcome after 30 s, and the last took 50 s.

**Cause.** Each declined ID gets an unprompted abort too. `ReceiptTimers` ran 32 of them at a time on a node,
so an unknown ID waited behind the whole backlog.

**Fix.** The window of 32 made the round trip, and not the CPU, the limit of the throughput. `JobWindow` now
grows by one, up to 1,024 more, for each job that finishes while others wait, and loses that growth under
overload. Aborts and recoveries start in the order in which their IDs went quiet, also when they are retried.
Ordering alone would not do: a declined ID is owed an outcome too, and
the backlog had no bound.

**Cost.** A node spends the CPU time of each abort when it is due, and no longer defers it. Not measured.

**Test.** `SettlementBoundScenarioTest.settlesOrphansAfterManyDeclines` checks 20 orphans and the 5,000
declined IDs before them. Without the fix, none of the orphans has an outcome after 30 s.
Nodes that are short of CPU had [a second cause](declines-exceed-settlement-capacity.md).
