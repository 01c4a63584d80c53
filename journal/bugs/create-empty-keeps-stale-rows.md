# A shard that was created empty kept rows of an earlier copy

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The node that `recover --create-empty` chose was a former owner, and still had its rows. The import
of a later backup skipped those keys and opened the shard: a balance of 20 read 500, and a deleted booking was back.

**Cause.** The activation made every stored row of the shard live.

**Fix.** A revival with no source first has the new owner set those rows aside. They may be the only copy that is
left, so they are not just deleted.

**Cost.** Such a revival waits for the collection, which starts after 5 s.

**Test.** `RowDeletionScenarioTest.shardThatIsCreatedEmptyHasNoRecordOfEarlierCopy`.
