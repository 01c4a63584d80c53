# One member's queued functions delay every listing

**Open.** Found by an independent, model-run test.

**How it showed.** Through a gateway with 512 MiB, one member runs 24 concurrent functions with locked reads of the same 64 records of 1 byte. Each page of another member's listing takes about 9 s.

**Cause.** A locked read reserves 256 KiB for each key, and keeps that while it waits for the lock. All callers share that budget in arrival order, and every listing waits in it.

**Fix to try.** Reserve after the locks are granted, by the values' sizes.

**Test.** `SnapshotBudgetTest#listsBesideLockedReadsOfAbsentRecords` is expected to fail. It is skipped in a JVM with over 512 MiB; Maven gives it 256.
