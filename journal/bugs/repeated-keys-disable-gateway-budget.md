# A request with a repeated key disabled the gateway's budget

**Fixed.** Found by an independent, model-run test, on real processes.

**How it showed.** A member sent snapshots that named one large record 12,288 times. The budget of snapshots stayed 1 GiB larger, and later readers exhausted the heap.

**Cause.** The reservation was the number of keys times the largest value, as an `int`, before duplicates were removed. The budget took the negative result for a release.

**Fix.** The endpoints remove duplicates first, also for watches, and the budget rejects a negative size.

**Cost.** None.

**Test.** `SnapshotBudgetTest#readsLargeValueWhoseKeyIsRepeated`.
