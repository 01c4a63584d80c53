# Declined transactions delay the outcomes of others

**Found by** an independent, model-run test of the commit protocol.

**How it showed.** On 3 nodes with delays of 50 to 300 ms and no fault, 200 transactions a second read a key
and declined. Of 40 IDs whose client was killed, 12 to 16 had no outcome after 30 s, and the last took 50 s.

**Cause.** Each declined ID gets an unprompted abort too. `ReceiptTimers` runs 32 of them at a time on a node,
so an unknown ID waits behind the whole backlog.

**Not fixed.** No fix was attempted.

**Test.** `SettlementBoundScenarioTest.settlesOrphansAfterManyDeclines` is expected to fail: none of its 20
orphans has an outcome after 30 s. With commits in place of the declines, all have one.
