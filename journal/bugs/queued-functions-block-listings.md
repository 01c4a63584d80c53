# One member's queued functions delay every listing

**Fixed.** Found by an independent, model-run test.

**How it showed.** Through a gateway with 512 MiB, one member runs 24 concurrent functions with locked reads of the same 64 records of 1 byte. Each page of another member's listing takes about 9 s.

**Cause.** A locked read reserves 256 KiB for each key, and keeps that while it waits for the lock. All callers share that budget in arrival order, and every listing waits in it.

**Fix.** A locked read takes nothing from that budget while it waits. It downloads at most the 256 KiB for which a gateway keeps locks, and is otherwise
answered by a snapshot. The number of locked reads is bounded by an eighth of the heap, at the 1 MiB that a delegate's reply can have.

**Cost.** A heap below 512 MiB holds locks for fewer than 64 functions: 32 at 256 MiB.

**Test.** `SnapshotBudgetTest`.
