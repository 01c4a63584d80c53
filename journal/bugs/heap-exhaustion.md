# Calls on large records exhausted the owners' heaps

Found by an independent, model-run test of crashes and bad input.

**Symptom.** 24 concurrent snapshots or deletions, each of 64 records of 250,000 bytes, made all three
owners exit with `OutOfMemoryError` at a heap of 256 MiB.

**Cause.** A row held its whole value, even for a reply that omits it. Eviction was a later task that
spared each row once, and a locked row was never evicted. One batch of datagrams can name more rows
than the heap holds. After a restart, the limit on locks also omitted the values under them.

**Fix.** `LargeRecordCache` keeps at most 8 MiB of large values. It drops the oldest within the task,
and the row reads it again on demand. Read replies that wait for a sync have the same limit, past
which the reader has to repeat its request. A start counts the values under the stored locks.

**Check.** Three nodes with 256 MiB and four clients shared 4 cores. On 1,536 such records the clients
ran up to 192 concurrent calls: snapshots, appends, functions, writes of 1 MB and deletions. No node
exited or restarted, and an audit found every one of those records right. Many calls were refused or
unavailable: 77 of 192 snapshots of 8 keys, 15 of 24 appends to 64 keys, and 19 of 24 functions that read 64.

**Cost.** Beyond 8 MiB, each round of a call reads its large values from the store again. The time was
not measured.

The deletion of a former shard had the same mistake; see
[damage-deletes-intact-rows](damage-deletes-intact-rows.md).

**Test.** `RowStoreTest.holdsBoundedBytesOfLargeValuesWithinOneTask`.
