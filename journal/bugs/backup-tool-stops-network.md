# backup-tool-stops-network

**Found by** an independent, model-run test of the recognition of restored stores.

**How it showed.** `cpio -o -a` only read the data directories. At the next restart every node counted as a copy, and
the shard waited for an adoption.

**Cause.** That tool puts modification times back in whole seconds, and [the
store](unwitnessed-rollback.md#a-restore-that-leaves-evidence) compared its marker's in milliseconds.

**Fix.** It compares seconds.

**Cost.** A `cp` within the second in which the marker was created is not recognized.

**Test.** `DataDirectoryTest.harmlessChangePasses`.
