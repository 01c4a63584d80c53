# Nodes with a small share of the heap refused a valid transaction for good

**Fixed.** Found by an independent, model-run test. Commit e081b48a did not have it.

**How it showed.** Three idle machines ran `--nodes 8` with `-Xmx512m`. A deletion of 30 records of 250 KB was refused as unavailable at every retry.

**Cause.** Since e0258d69, siblings divide the heap, so the limit on locks with large values fell from 20 MiB to 5 MiB. A lock counts its record's value, and one transaction exceeded the limit by itself.

**Fix.** `LockMemory` lets one attempt at a time exceed that limit by 32 MiB, up to half of the node's heap. Small transactions keep their own room meanwhile.
A fixed minimum was not used, because ordinary load would then fill that much on every sibling.

**Cost.** Locks can take 62 MiB in place of 30. With less than 34 MiB of heap for each node, a transaction on 64 records of the largest size is still refused.

**Tests.** `LockMemoryScenarioTest#commitsTransactionThatExceedsLockLimitByItself` and `LockMemoryTest`. The tester's case on processes now commits.
