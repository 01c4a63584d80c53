# The cursor of `quorate changes` survived a power loss, and its output did not

**Found by** an independent, model-run test. **Fixed.**

**How it showed.** With the output appended to a file, as the manual advises, a power loss 2 s after the command lost all 20 lines. The cursor was past them.

**Cause.** The command synced the cursor, and only flushed the output.

**Fix.** If standard output is a regular file, it is synced before each cursor. A failed sync keeps the cursor. Windows has no `/dev/stdout` to ask, and gets no sync.

**Cost.** One more sync for each page with events. Not measured.

**Test.** `ChangesCommandTest.keepsCursorUnlessOutputFileIsSynced`.
