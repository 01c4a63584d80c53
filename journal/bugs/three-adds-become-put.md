# three-adds-become-put

**Found by** an independent, model-run test of the fixes to transaction functions.

**How it showed.** A function that added -5, 3 and -4 to one key became a read and a `put`. A member with `read,debit`
was refused as `forbidden`.

**Cause.** The fix for [combined-add-hides-overflow](combined-add-hides-overflow.md) gave the first two adds a
bound near the end of the range. The third shifted it past that end, which counted as an overflow.

**Fix.** Such a bound excludes no number, so it is dropped.

**Cost.** None.

**Test.** `FunctionExecutionTest.combinesAddsOfAlternatingSigns`.
