# Busy keys kept an import from opening an empty shard

**Fixed.** Found by an independent, model-run test of the operator's tools.

**How it showed.** After `recover --create-empty`, the application kept committing to 400 keys. Three imports of the full export in a row failed with "concurrent commits to the snapshot's keys invalidated 3 of its reads", and the shard stayed closed.

**Cause.** An import read each batch of 64 keys in one snapshot, also in healthy shards, and one timeout ended it.

**Fix.** After the first failed snapshot, it reads each key by itself (`ImportReader`). It never needed a snapshot, because each write checks its own version.

**A wrong first version** started those reads for up to 32 batches at once, which exceeded `maxAsyncCallCount` with 20,000 records (`import-key-reads-exceed-async-limit`, from a model-run tester). At most 192 are now in flight.

With that bound, 12 nodes and the load on busy cores, the first import of about 21,000 records ended as unavailable in both of two runs, and the second opened the shard. The cause was not isolated.

**Cost.** One timeout before that switch, and a message for each key afterwards. An import whose shard has no quorum fails after two timeouts, not one.

The same test noted that the advice to pass `--overwrite` would roll back the healthy shards. It now says so.

**Test.** `ImportReaderTest`.
