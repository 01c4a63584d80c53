# A failed write-back in a partly blocked checkpoint can revert a page

**Found by** a review of SQLite's source; see [library assumptions](library-assumptions.md).

**How it showed.** It has never been seen.

**Cause.** If a reader blocks part of an automatic checkpoint, SQLite records the other pages as copied
without a sync, and later discards the error of their write-back.

**Not fixed.** No fix was attempted.

**Test.** None. It needs a block device that fails a write-back below SQLite's native code, and the tests'
faulty engine works above that code. `StoreCorruptionTest.pageThatRevertsAfterOpeningIsNeverServed` shows that
such a page is detected and not served.
